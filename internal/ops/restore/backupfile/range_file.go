package backupfile

import (
	"bytes"
	"encoding/json"
	"io"
	"unicode"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	rangeFileFormat = 1001
	// maxManifestBytes exceeds the size at which FoundationDB reports a manifest as too large.
	maxManifestBytes = 2 << 30
)

// ReadRangeFile calls visit with each pair, which is valid during the call. It returns the file's keys.
func ReadRangeFile(reader io.Reader, blockBytes int64, visit func(key, value []byte)) (keys kv.Range, err error) {
	var last kv.Pair
	hasPair, hasEnd := false, false
	byteCount, err := visitBlocks(reader, blockBytes, rangeFileFormat, func(fields [][]byte) error {
		switch {
		case hasEnd:
			return newMalformedError("a block follows its end key")
		case !hasPair:
			keys.Begin, last.Key, fields = bytes.Clone(fields[0]), fields[0], fields[1:]
		case len(fields) < 3 || !bytes.Equal(fields[0], last.Key) || !bytes.Equal(fields[1], last.Key) || !bytes.Equal(fields[2], last.Value):
			return newMalformedError("a block does not repeat the last pair of the previous one")
		default:
			fields = fields[3:]
		}
		for ; len(fields) > 0; fields = fields[2:] {
			if order := bytes.Compare(fields[0], last.Key); order < 0 || order == 0 && hasPair {
				return newMalformedError("its keys are not in ascending order")
			} else if len(fields) == 1 {
				keys.End, hasEnd = bytes.Clone(fields[0]), true
				return nil
			}
			last, hasPair = kv.Pair{Key: fields[0], Value: fields[1]}, true
			visit(last.Key, last.Value)
		}
		last = kv.Pair{Key: bytes.Clone(last.Key), Value: bytes.Clone(last.Value)}
		return nil
	})
	if err == nil && !hasEnd {
		err = newMalformedError("it ends at offset %d without its end key", byteCount)
	}
	return keys, err
}

// Manifest describes a snapshot.
type Manifest struct {
	// Files holds the keys of each range file by its name.
	Files map[string]kv.Range
}

// ReadManifest reads reader to its end.
func ReadManifest(reader io.Reader) (Manifest, error) {
	content, err := io.ReadAll(io.LimitReader(reader, maxManifestBytes))
	if err != nil {
		return Manifest{}, err
	}
	var document struct {
		Files     []string
		KeyRanges map[string]struct{ BeginKey, EndKey string }
	}
	if err := json.Unmarshal(content, &document); err != nil {
		return Manifest{}, newMalformedError("%v", err)
	}
	manifest := Manifest{Files: map[string]kv.Range{}}
	for _, name := range document.Files {
		bounds, isListed := document.KeyRanges[name]
		begin, isBeginValid := decodeKey(bounds.BeginKey)
		end, isEndValid := decodeKey(bounds.EndKey)
		if !isListed || !isBeginValid || !isEndValid {
			return Manifest{}, newMalformedError("it has no valid key range for %q", name)
		}
		manifest.Files[name] = kv.Range{Begin: begin, End: end}
	}
	return manifest, nil
}

// decodeKey reverses a notation in which each byte is one code point.
func decodeKey(text string) (key []byte, isValid bool) {
	for _, codePoint := range text {
		if codePoint > unicode.MaxLatin1 {
			return nil, false
		}
		key = append(key, byte(codePoint))
	}
	return key, true
}
