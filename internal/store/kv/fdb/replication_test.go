package fdb

import (
	"encoding/binary"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

type mapTransaction map[string][]byte

func (m mapTransaction) Get(key string) ([]byte, error) { return m[key], nil }
func (m mapTransaction) Set(key string, value []byte)   { m[key] = value }
func (m mapTransaction) Clear(key string)               { delete(m, key) }

func encodeRanges(bounds ...string) []byte {
	encoded := binary.LittleEndian.AppendUint32(make([]byte, protocolVersionBytes), uint32(len(bounds)/2))
	for _, bound := range bounds {
		encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(len(bound))), bound...)
	}
	return encoded
}

func TestReplicationIsCompleteOnlyWithAllEvidence(t *testing.T) {
	const state, config = replicationPrefix + "\x01state\x00\x01i\x00\xffd\x00\x01", replicationPrefix + "\x01config\x00\x01i\x00\xffd\x00\x01"
	const rangesKey = config + "config_backup_ranges\x00"
	complete := mapTransaction{
		databaseLockKey: []byte("0123456789i\x00d"), rangesKey: encodeRanges("a", "b", "kb/", "kb0"),
		state + "config_backup_tag\x00": []byte("tag"), state + "state_status\x00": []byte(statusConsistent), state + "state_stop\x00": {1},
	}
	checkRecords := func(records mapTransaction) error {
		replication, err := ReadReplication(records, []byte("i\x00d"))
		require.NoError(t, err)
		return replication.CheckComplete(kv.Range{Begin: []byte("kb/"), End: []byte("kb/\xfe")})
	}
	require.NoError(t, checkRecords(complete))
	for key := range complete {
		records := maps.Clone(complete)
		delete(records, key)
		require.Error(t, checkRecords(records), "without %q", key)
	}
	for name, change := range map[string]mapTransaction{
		"another lock":   {databaseLockKey: []byte("0123456789other")},
		"first copy":     {state + "state_status\x00": []byte("has been started")},
		"another prefix": {config + "add_prefix\x00": []byte("copy/")},
		"late begin":     {rangesKey: encodeRanges("kb/F", "kb0")},
		"early end":      {rangesKey: encodeRanges("", "kb/z")},
		"single key":     {rangesKey: encodeRanges("k\x00", "")},
	} {
		records := maps.Clone(complete)
		maps.Copy(records, change)
		require.Error(t, checkRecords(records), name)
	}
}

func FuzzDecodeRanges(f *testing.F) {
	f.Add(encodeRanges("", "\xff", "\xff\x02a", "\xff\x02b"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		ranges, err := decodeRanges(encoded)
		if err != nil {
			return
		}
		var bounds []string
		for _, decoded := range ranges {
			bounds = append(bounds, string(decoded.Begin), string(decoded.End))
		}
		require.Equal(t, encoded[protocolVersionBytes:], encodeRanges(bounds...)[protocolVersionBytes:])
	})
}
