package formats

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	manifestFileName = "manifest.json"
	splitKey         = "m"
	// pessimisticName is in the key of a lock that has no value yet.
	pessimisticName = "pessimistic"
)

// manifest lists what was written to an archived cluster. It is in the archive.
type manifest struct {
	// Addresses holds the nodes' addresses by role.
	Addresses                    map[string][]string
	ClusterID, SafePoint, LastTS uint64
	// Format is the cluster's stored format; 0 means 1.
	Format uint64

	Versions, Locks, Rollbacks, RawKeys, EtcdKeys []entry
	// LongRollbacks have keys that the store holds under a digest. The first two archives have none.
	LongRollbacks []entry
}

// entry is a key and its value, which is absent if Length is 0.
type entry struct {
	Key    string
	Length int
	Seed   int
	// Timestamp is a version's read timestamp, the start timestamp of a lock or
	// a rollback, or an etcd key's revision.
	Timestamp uint64
}

// makeValue returns a value that compresses well and has no two equal chunks.
func (e entry) makeValue() []byte {
	var value []byte
	for len(value) < e.Length {
		value = fmt.Appendf(value, "%s/%d/%d%s", e.Key, e.Seed, len(value), bytes.Repeat([]byte{0, 0xff}, 500))
	}
	return value[:e.Length]
}

func readManifest(t *testing.T, directory string) (parsed manifest) {
	encoded, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &parsed))
	for _, entries := range [][]entry{parsed.Versions, parsed.Locks, parsed.Rollbacks, parsed.RawKeys, parsed.EtcdKeys} {
		require.NotEmpty(t, entries)
	}
	return parsed
}
