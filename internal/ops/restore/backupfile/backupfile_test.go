package backupfile_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/restore/backupfile"
	"github.com/parvane/kvbridge/internal/ops/restore/backupfile/backupfiletest"
	"github.com/parvane/kvbridge/internal/store/kv"
)

var fileKeys = kv.Range{Begin: []byte("\x00a"), End: []byte("\xfe\"")}

func newPairs() (pairs []kv.Pair) {
	for index := range 20 {
		pairs = append(pairs, kv.Pair{Key: fmt.Appendf(nil, "key%02d", index), Value: bytes.Repeat([]byte{0xff}, 17*index)})
	}
	return pairs
}

func newMutations() (mutations []backupfile.Mutation) {
	for index, pair := range newPairs() {
		mutations = append(mutations, backupfile.Mutation{Version: int64(index / 2), Type: uint32(index % 3), Key: pair.Key, Operand: pair.Value})
	}
	return mutations
}

func readRangeFile(content []byte) (keys kv.Range, pairs []kv.Pair, err error) {
	keys, err = backupfile.ReadRangeFile(bytes.NewReader(content), backupfiletest.BlockBytes, func(key, value []byte) {
		pairs = append(pairs, kv.Pair{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	})
	return keys, pairs, err
}

func readLog(content []byte) (mutations []backupfile.Mutation, err error) {
	err = backupfile.ReadLog(bytes.NewReader(content), backupfiletest.BlockBytes, func(mutation backupfile.Mutation) {
		mutation.Key, mutation.Operand = bytes.Clone(mutation.Key), bytes.Clone(mutation.Operand)
		mutations = append(mutations, mutation)
	})
	return mutations, err
}

func TestNoTruncatedRangeFileHasItsKeys(t *testing.T) {
	content := backupfiletest.EncodeRangeFile(fileKeys, newPairs()...)
	keys, pairs, err := readRangeFile(content)
	require.NoError(t, err)
	require.Equal(t, []any{fileKeys, newPairs()}, []any{keys, pairs})
	for byteCount := range content {
		keys, _, err := readRangeFile(content[:byteCount])
		require.True(t, err != nil || !bytes.Equal(keys.End, fileKeys.End), "%d bytes", byteCount)
	}
}

func TestTruncatedLogDecodesOnlyBetweenCommits(t *testing.T) {
	content := backupfiletest.EncodeLog(newMutations()...)
	mutations, err := readLog(content)
	require.NoError(t, err)
	require.Equal(t, newMutations(), mutations)
	for byteCount := range content {
		if mutations, err := readLog(content[:byteCount]); err == nil {
			require.Len(t, backupfiletest.EncodeLog(newMutations()[:len(mutations)/2*2]...), byteCount)
		} else {
			require.ErrorIs(t, err, backupfile.ErrMalformed)
		}
	}
}

func TestManifestKeepsEveryByteOfAKey(t *testing.T) {
	manifest, err := backupfile.ReadManifest(bytes.NewReader([]byte(`{"files":["f"],"keyRanges":{"f":{"beginKey":"\u0000a","endKey":"\u00FE\""}}}`)))
	require.NoError(t, err)
	require.Equal(t, map[string]kv.Range{"f": fileKeys}, manifest.Files)
}

func FuzzReadFile(f *testing.F) {
	f.Add(backupfiletest.EncodeRangeFile(fileKeys, newPairs()...))
	f.Add(backupfiletest.EncodeLog(newMutations()...))
	f.Add(backupfiletest.EncodeManifest(backupfile.Manifest{Files: map[string]kv.Range{"f": fileKeys}}))
	cipher, err := backupfile.NewCipher(make([]byte, 32), 100)
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, content []byte) {
		_, _, rangeErr := readRangeFile(content)
		_, logErr := readLog(content)
		_, manifestErr := backupfile.ReadManifest(bytes.NewReader(content))
		_, cipherErr := io.ReadAll(cipher.NewReader("name", bytes.NewReader(content)))
		for _, err := range []error{rangeErr, logErr, manifestErr, cipherErr} {
			if err != nil {
				require.ErrorIs(t, err, backupfile.ErrMalformed)
			}
		}
	})
}
