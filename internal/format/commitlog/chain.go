package commitlog

import (
	"encoding/binary"
	"fmt"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Chain names the last records of one commit slot by their highest sequence numbers, in descending order. The
// slot's next record and its marker store it, so each record above the log's floor is named by one that is stored.
// It usually has one element. A truncation can remove a record before an earlier one with a higher number, which therefore stays.
type Chain []uint64

// add replaces the elements that a truncation removes no later than the record with sequence.
func (c Chain) add(sequence uint64) Chain {
	for len(c) > 0 && c[len(c)-1] <= sequence {
		c = c[:len(c)-1]
	}
	return append(c, sequence)
}

// Append appends the encoded chain to buffer.
func (c Chain) Append(buffer []byte) []byte {
	for _, sequence := range c {
		buffer = binary.AppendUvarint(buffer, sequence)
	}
	return buffer
}

func decodeChain(data []byte) (chain Chain, isValid bool) {
	reader := binaryreader.Reader{Rest: data}
	for len(reader.Rest) > 0 {
		chain = append(chain, reader.ReadUvarint())
	}
	return chain, !reader.IsInvalid
}

// markerCountBytes precede the Chain in a marker's value.
const markerCountBytes = 8

// EncodeMarker returns the value of a slot's marker after commitCount commits. chain is empty before format 4.
func EncodeMarker(commitCount uint64, chain Chain) []byte {
	return chain.Append(binary.BigEndian.AppendUint64(make([]byte, 0, 2*markerCountBytes), commitCount))
}

// readMarkerChains returns the elements of the chains in an incarnation's markers.
func readMarkerChains(read ReadFunc, incarnation uint64) (sequences []uint64, err error) {
	err = read.scan(makeIncarnationRange(MarkerTable, incarnation), func(pair kv.Pair) error {
		chain, isValid := decodeChain(pair.Value[min(len(pair.Value), markerCountBytes):])
		if !isValid {
			return fmt.Errorf("%w: invalid marker at key %X", ErrCorrupt, pair.Key)
		}
		sequences = append(sequences, chain...)
		return nil
	})
	return sequences, err
}

// verifyChains returns ErrCorrupt if the copy lacks a record that header, the markers or another record name.
func (l *Log) verifyChains(header Header, markerSequences []uint64) error {
	lostSequence := uint64(0)
	visitChain := func(sequences []uint64) {
		for _, sequence := range sequences {
			if _, isStored := l.chains[sequence]; !isStored && sequence >= header.Floor {
				lostSequence = max(lostSequence, sequence)
			}
		}
	}
	visitChain(markerSequences)
	visitChain([]uint64{header.RecoveredSequence})
	for _, chain := range l.chains {
		visitChain(chain)
	}
	if lostSequence > 0 {
		return fmt.Errorf("%w: incarnation %d lacks its record with sequence number %d", ErrCorrupt, header.Incarnation, lostSequence)
	}
	return nil
}
