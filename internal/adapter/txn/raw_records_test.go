package txn

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"
)

// FuzzRawRecordDetection checks that no input panics, and that a record stays one when its value grows but not when its key does.
func FuzzRawRecordDetection(f *testing.F) {
	lockKey := codec.EncodeBytes(nil, []byte("row"))
	f.Add(lockKey, []byte("P\x06row\x64"))
	f.Add(lockKey, []byte("P\xfe\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Add(codec.EncodeUintDesc(lockKey[:len(lockKey):len(lockKey)], 200), []byte("P\x64"))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		for _, isRecord := range []func(key, value []byte) bool{isWriteRecord, isLockRecord} {
			if isRecord(key, value) {
				require.True(t, isRecord(key, append(value[:len(value):len(value)], 0xff)))
				require.False(t, isRecord(append(key[:len(key):len(key)], 0xff), value))
			}
		}
	})
}
