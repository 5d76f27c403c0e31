package command

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"
)

func TestRawWriteOfTransactionalRecordIsRefused(t *testing.T) {
	lockKey := string(codec.EncodeBytes(nil, []byte("row")))
	recordKey := string(codec.EncodeUintDesc([]byte(lockKey), 200))
	const record, lock = "P\x64v\x03new", "P\x06row\x64\x00"
	for name, pair := range map[string]struct {
		family, key, value string
		isRefused          bool
	}{
		"put record":                     {"write", recordKey, record, true},
		"rollback record":                {"write", recordKey, "R\xc8\x01", true},
		"prewrite lock":                  {"lock", lockKey, lock, true},
		"pessimistic lock":               {"lock", lockKey, "S\x06row\x64", true},
		"shared lock":                    {"lock", lockKey, "Hh\x00", true},
		"record in the default family":   {"default", recordKey, record, false},
		"record under a plain key":       {"write", "a plain key of 25 bytes..", record, false},
		"record without a commit_ts":     {"write", lockKey, record, false},
		"record of an unknown type":      {"write", recordKey, "value", false},
		"record with a partial start_ts": {"write", recordKey, "P\xc8", false},
		"lock under a key with a suffix": {"lock", recordKey, lock, false},
		"lock with a partial primary":    {"lock", lockKey, "P\x08row", false},
		"lock with a negative length":    {"lock", lockKey, "Paris", false},
		"lock without a start_ts":        {"lock", lockKey, "P\x06row", false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				key, value, otherKey := []byte(pair.key), []byte(pair.value), []byte("other")
				expectedError, expectedPairCount := "", 2
				if pair.isRefused {
					expectedError = "column family " + pair.family + " takes no raw write of a transactional record: transactions would not see it"
					expectedPairCount = 0
				}
				requireResponse := func(response interface{ GetError() string }, err error) {
					require.NoError(t, err)
					require.Equal(t, expectedError, response.GetError())
				}
				requireResponse(f.RawCompareAndSwap(f.ctx, &kvrpcpb.RawCASRequest{
					Context: f.context, Cf: pair.family, Key: key, Value: value, PreviousNotExist: true}))
				for _, isAtomic := range []bool{false, true} {
					requireResponse(f.RawPut(f.ctx, &kvrpcpb.RawPutRequest{Context: f.context, Cf: pair.family, Key: key, Value: value, ForCas: isAtomic}))
					requireResponse(f.RawBatchPut(f.ctx, &kvrpcpb.RawBatchPutRequest{
						Context: f.context, Cf: pair.family, ForCas: isAtomic, Pairs: []*kvrpcpb.KvPair{{Key: otherKey}, {Key: key, Value: value}}}))
				}
				stored, err := f.RawBatchGet(f.ctx, &kvrpcpb.RawBatchGetRequest{Context: f.context, Cf: pair.family, Keys: [][]byte{otherKey, key}})
				require.NoError(t, err)
				require.Len(t, stored.Pairs, expectedPairCount)
				deleted, err := f.RawDelete(f.ctx, &kvrpcpb.RawDeleteRequest{Context: f.context, Cf: pair.family, Key: key})
				require.NoError(t, err)
				require.Equal(t, &kvrpcpb.RawDeleteResponse{}, deleted)
			})
		})
	}
}
