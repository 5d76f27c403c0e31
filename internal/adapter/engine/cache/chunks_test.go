package cache

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChunkInRepeatedUseOutlastsAScan(t *testing.T) {
	const chunkBytes, capacityBytes = 16 << 10, shardCount * minShardBytes
	c := NewChunks(capacityBytes)
	defer c.Close()
	hot, target := bytes.Repeat([]byte("h"), chunkBytes), make([]byte, chunkBytes)
	c.Put([]byte("hot"), hot)
	c.Put([]byte("cold"), hot)
	require.False(t, c.CopyTo(target[1:], []byte("hot")), "the length differs")
	for index := range 4 * capacityBytes / chunkBytes {
		if c.Put(fmt.Append(nil, index), make([]byte, chunkBytes)); index%16 == 0 {
			require.True(t, c.CopyTo(target, []byte("hot")))
			require.Equal(t, hot, target)
		}
	}
	require.False(t, c.CopyTo(target, []byte("cold")))
}
