package commitlog

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// The first byte of a store key selects its table. Integers are big-endian.
const (
	headerTable   = 'g' // incarnation
	recordTable   = 'w' // stripe, incarnation, highest sequence number, part index (2 bytes)
	adoptionTable = 'x' // incarnation, stream
	streamTable   = 'y' // incarnation, stream
)

// MarkerTable has one key for each commit slot of an incarnation. A log needs those until it is deleted.
const MarkerTable = 'm'

// Records are spread over stripeCount key ranges, so that the store can serve one log from several shards.
const (
	stripeBits  = 3
	stripeCount = 1 << stripeBits
)

// ErrCorrupt means that a log violates the storage format.
var ErrCorrupt = errors.New("commit log is corrupt")

func appendNumbers(key []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// HeaderKey returns the key of a log's Header.
func HeaderKey(incarnation uint64) []byte {
	return appendNumbers([]byte{headerTable}, incarnation)
}

// HeaderRange returns the keys of all headers.
func HeaderRange() kv.Range {
	return kv.PrefixRange([]byte{headerTable})
}

// AdoptionKey returns the key that exists once another log or the tables hold the stream's entries.
func AdoptionKey(incarnation, stream uint64) []byte {
	return appendNumbers([]byte{adoptionTable}, incarnation, stream)
}

// RegistrationKey returns the key that exists while lock witnesses may hold entries of the
// stream that the log lacks. Its value is a non-empty key of the stream's region, in the form of region bounds.
func RegistrationKey(incarnation, stream uint64) []byte {
	return appendNumbers([]byte{streamTable}, incarnation, stream)
}

func makeIncarnationRange(table byte, incarnation uint64) kv.Range {
	return kv.PrefixRange(appendNumbers([]byte{table}, incarnation))
}

func makeRecordPrefix(stripe int, incarnation, sequence uint64) []byte {
	return appendNumbers(append(make([]byte, 0, recordKeyBytes), recordTable, byte(stripe)), incarnation, sequence)
}

const recordKeyBytes = 2 + 8 + 8 + 2

func makeRecordKey(incarnation, sequence uint64, partIndex int) []byte {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	stripe := int(sequence * fibonacciMultiplier >> (64 - stripeBits))
	return binary.BigEndian.AppendUint16(makeRecordPrefix(stripe, incarnation, sequence), uint16(partIndex))
}

// clearRecords removes the records whose highest sequence number is in [start, end).
func clearRecords(incarnation, start, end uint64) []kv.Mutation {
	mutations := make([]kv.Mutation, stripeCount, stripeCount+3)
	for stripe := range mutations {
		mutations[stripe] = kv.Mutation{
			Type: kv.ClearRange, Key: makeRecordPrefix(stripe, incarnation, start), Value: makeRecordPrefix(stripe, incarnation, end)}
	}
	return mutations
}

// Truncate returns the mutations that store header and remove the records from previousFloor to its floor.
func Truncate(header Header, previousFloor uint64) []kv.Mutation {
	return append(clearRecords(header.Incarnation, previousFloor, header.Floor), header.Encode())
}

// Delete returns the mutations that remove a log.
func Delete(incarnation uint64) []kv.Mutation {
	adoptions, registrations := makeIncarnationRange(adoptionTable, incarnation), makeIncarnationRange(streamTable, incarnation)
	return append(clearRecords(incarnation, 0, math.MaxUint64),
		kv.Mutation{Type: kv.ClearRange, Key: adoptions.Begin, Value: adoptions.End},
		kv.Mutation{Type: kv.ClearRange, Key: registrations.Begin, Value: registrations.End},
		kv.Mutation{Type: kv.Clear, Key: HeaderKey(incarnation)})
}
