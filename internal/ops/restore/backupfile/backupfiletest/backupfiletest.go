// Package backupfiletest encodes files in the formats that package backupfile describes.
package backupfiletest

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"

	"github.com/parvane/kvbridge/internal/ops/restore/backupfile"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// BlockBytes is the block size of the files.
	BlockBytes = 1000
	partBytes  = 100
)

type blockWriter struct {
	format  uint32
	content []byte
	// carriedFields start the next block.
	carriedFields [][]byte
}

func (w *blockWriter) writeFields(fields ...[]byte) {
	if freeBytes := (BlockBytes - len(w.content)%BlockBytes) % BlockBytes; 4*len(fields)+len(slices.Concat(fields...)) > freeBytes {
		w.content = binary.LittleEndian.AppendUint32(append(w.content, bytes.Repeat([]byte{0xff}, freeBytes)...), w.format)
		fields = slices.Concat(w.carriedFields, fields)
	}
	for _, field := range fields {
		w.content = append(binary.BigEndian.AppendUint32(w.content, uint32(len(field))), field...)
	}
}

// EncodeRangeFile takes pairs in the order of their keys.
func EncodeRangeFile(keys kv.Range, pairs ...kv.Pair) []byte {
	writer := blockWriter{format: 1001}
	writer.writeFields(keys.Begin)
	for _, pair := range pairs {
		writer.writeFields(pair.Key, pair.Value)
		writer.carriedFields = [][]byte{pair.Key, pair.Key, pair.Value}
	}
	writer.writeFields(keys.End)
	return writer.content
}

// EncodeLog takes mutations in the order of their versions.
func EncodeLog(mutations ...backupfile.Mutation) []byte {
	writer := blockWriter{format: 2001}
	var content []byte
	for mutationIndex, mutation := range mutations {
		for _, number := range []int{int(mutation.Type), len(mutation.Key), len(mutation.Operand)} {
			content = binary.LittleEndian.AppendUint32(content, uint32(number))
		}
		if content = slices.Concat(content, mutation.Key, mutation.Operand); mutationIndex+1 < len(mutations) && mutations[mutationIndex+1].Version == mutation.Version {
			continue
		}
		commit := append(binary.LittleEndian.AppendUint32(make([]byte, 8), uint32(len(content))), content...)
		content = nil
		for index, part := range slices.Collect(slices.Chunk(commit, partBytes)) {
			writer.writeFields(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{0}, uint64(mutation.Version)), uint32(index)), part)
		}
	}
	return writer.content
}

// EncodeManifest returns the file of a snapshot.
func EncodeManifest(manifest backupfile.Manifest) []byte {
	names, keyRanges := []string{}, map[string]any{}
	for name, keys := range manifest.Files {
		names, keyRanges[name] = append(names, name), map[string]string{"beginKey": encodeKey(keys.Begin), "endKey": encodeKey(keys.End)}
	}
	slices.Sort(names)
	content, _ := json.Marshal(map[string]any{"files": names, "keyRanges": keyRanges}) // These types always encode.
	return content
}

func encodeKey(key []byte) string {
	var codePoints []rune
	for _, value := range key {
		codePoints = append(codePoints, rune(value))
	}
	return string(codePoints)
}
