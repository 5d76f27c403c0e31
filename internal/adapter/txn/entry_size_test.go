package txn

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/raft_cmdpb"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRequestBytesMatchProtobufEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		family := rapid.SampledFrom([]string{defaultFamily, lockFamily, writeFamily}).Draw(t, "family")
		rawKey := make([]byte, rapid.IntRange(0, 8000).Draw(t, "keyBytes"))
		value := make([]byte, rapid.IntRange(0, 1<<22).Draw(t, "valueBytes"))
		entry := raft_cmdpb.RaftCmdRequest{Requests: []*raft_cmdpb.Request{{
			CmdType: raft_cmdpb.CmdType_Put, Put: &raft_cmdpb.PutRequest{Cf: family, Key: EncodeKey(rawKey), Value: value}}}}
		require.Equal(t, entry.Size(), computeRequestBytes(family, GetEncodedKeyLength(rawKey), len(value)))
	})
}
