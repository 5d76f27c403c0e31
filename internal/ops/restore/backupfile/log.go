package backupfile

import (
	"encoding/binary"
	"io"
)

const (
	logFormat   = 2001
	logKeyBytes = 1 + 8 + 4
	// commitHeaderBytes holds a protocol version and the size of the mutations.
	commitHeaderBytes = 8 + 4
	// mutationHeaderBytes holds the type and the sizes of two parameters.
	mutationHeaderBytes = 3 * 4
	// These bound the commits that lack a part. The writer interleaves one for each second of the file, about 20.
	maxPartialCommitCount = 10_000
	maxPartialCommitBytes = 1 << 30
)

// The types of a Mutation that are not atomic operations.
const (
	TypeSet        = 0
	TypeClearRange = 1
)

// Mutation is one write of a commit.
type Mutation struct {
	Version int64
	Type    uint32
	// Operand is the value, or the end key of TypeClearRange.
	Key, Operand []byte
}

type partialCommit struct {
	partCount uint32
	content   []byte
}

// ReadLog calls visit with each mutation, which is valid during the call. The mutations of
// one version are in order, and the versions are not.
func ReadLog(reader io.Reader, blockBytes int64, visit func(Mutation)) error {
	partialCommits, partialBytes := map[int64]partialCommit{}, 0
	_, err := visitBlocks(reader, blockBytes, logFormat, func(fields [][]byte) error {
		for ; len(fields) > 0; fields = fields[2:] {
			if len(fields) == 1 || len(fields[0]) != logKeyBytes {
				return newMalformedError("a record has no value, or its key does not have %d bytes", logKeyBytes)
			}
			version, partIndex := int64(binary.BigEndian.Uint64(fields[0][1:])), binary.BigEndian.Uint32(fields[0][9:])
			commit := partialCommits[version]
			if partIndex != commit.partCount {
				return newMalformedError("version %d has part %d, expected part %d", version, partIndex, commit.partCount)
			}
			content := append(commit.content, fields[1]...)
			if len(content) < commitHeaderBytes || int64(len(content)-commitHeaderBytes) < int64(binary.LittleEndian.Uint32(content[8:])) {
				partialCommits[version] = partialCommit{partIndex + 1, content}
				if partialBytes += len(fields[1]); partialBytes > maxPartialCommitBytes || len(partialCommits) > maxPartialCommitCount {
					return newMalformedError("%d commits with %d bytes lack a part", len(partialCommits), partialBytes)
				}
				continue
			}
			delete(partialCommits, version)
			partialBytes -= len(commit.content)
			if err := visitMutations(version, content, visit); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && len(partialCommits) > 0 {
		return newMalformedError("it ends inside %d commits", len(partialCommits))
	}
	return err
}

func visitMutations(version int64, content []byte, visit func(Mutation)) error {
	if expected := int64(binary.LittleEndian.Uint32(content[8:])); int64(len(content)-commitHeaderBytes) != expected {
		return newMalformedError("version %d has %d bytes, expected %d", version, len(content)-commitHeaderBytes, expected)
	}
	for content = content[commitHeaderBytes:]; len(content) > 0; {
		keyEnd, end := int64(mutationHeaderBytes), int64(mutationHeaderBytes)
		if len(content) >= mutationHeaderBytes {
			keyEnd += int64(binary.LittleEndian.Uint32(content[4:]))
			end = keyEnd + int64(binary.LittleEndian.Uint32(content[8:]))
		}
		if end > int64(len(content)) {
			return newMalformedError("a mutation of version %d exceeds its commit", version)
		}
		visit(Mutation{Version: version, Type: binary.LittleEndian.Uint32(content), Key: content[mutationHeaderBytes:keyEnd], Operand: content[keyEnd:end]})
		content = content[end:]
	}
	return nil
}
