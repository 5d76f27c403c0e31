package commitlog

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

// Reference replaces the end of a value by that of a value in an earlier entry, its source. A commit thus does not
// repeat the row that its prewrite has logged. The log must have the source for as long as the entry is live.
type Reference struct {
	// MutationIndex selects a Set of the entry.
	MutationIndex int
	// SourceSequence and SourceIndex select the source's Set, which has no reference itself.
	SourceSequence uint64
	SourceIndex    int
	// ByteCount is the length of the suffix that the two values share.
	ByteCount int
}

// appendReferences appends what precedes an entry with references. No sequence number is 0.
func (e *Entry) appendReferences(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, 0), uint64(len(e.References)))
	for _, r := range e.References {
		for _, number := range [...]uint64{uint64(r.MutationIndex), e.Sequence - r.SourceSequence, uint64(r.SourceIndex), uint64(r.ByteCount)} {
			buffer = binary.AppendUvarint(buffer, number)
		}
	}
	return buffer
}

// readReferences follows the zero of appendReferences, and also reads the entry's sequence number.
func readReferences(reader *binaryreader.Reader) (references []Reference, sequence uint64) {
	readNumber := func() int {
		number := reader.ReadUvarint()
		if number > math.MaxInt32 {
			reader.Fail()
			return 0
		}
		return int(number)
	}
	references = make([]Reference, reader.ReadCount())
	for index := range references {
		references[index] = Reference{MutationIndex: readNumber(), SourceSequence: reader.ReadUvarint(), SourceIndex: readNumber(), ByteCount: readNumber()}
	}
	sequence = reader.ReadUvarint()
	for index := range references {
		references[index].SourceSequence = sequence - references[index].SourceSequence
	}
	return references, sequence
}

// resolveReferences completes the values of the live entries. The sources of the others may be gone.
func (l *Log) resolveReferences() error {
	floors := l.computeStreamFloors()
	for sequence, entry := range l.entries {
		if len(entry.unresolved) == 0 || sequence < floors[entry.Stream] {
			continue
		}
		entry.Mutations = slices.Clone(entry.Mutations)
		for _, r := range entry.unresolved {
			sources := l.entries[r.SourceSequence].Mutations
			if r.MutationIndex >= len(entry.Mutations) || r.SourceIndex >= len(sources) || r.ByteCount > len(sources[r.SourceIndex].Value) {
				return fmt.Errorf("%w: entry %d refers to a value that entry %d lacks", ErrCorrupt, sequence, r.SourceSequence)
			}
			target, source := &entry.Mutations[r.MutationIndex], sources[r.SourceIndex].Value
			target.Value = slices.Concat(target.Value, source[len(source)-r.ByteCount:])
		}
		entry.unresolved = nil
		l.entries[sequence] = entry
	}
	return nil
}
