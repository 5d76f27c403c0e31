// Package wal is an append-only file of checksummed records, divided into
// segments that are recycled.
//
// A segment is a sequence of groups. A group is what one fsync made durable. It
// starts on a page boundary, so a torn write never damages an earlier group:
//
//	group:  checksum (4) | length (4) | records | zero padding
//	record: checksum (4) | length (4) | payload
//
// Each checksum also covers the segment's sequence number and the offset, so the
// old content of a recycled segment is invalid. A segment's first group holds
// the end offset of the previous segment.
package wal

import (
	"encoding/binary"
	"hash/crc32"
)

const (
	pageBytes   = 4096
	headerBytes = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Position locates a record. The zero value locates none.
type Position struct {
	Segment uint64
	Offset  uint32
	// Length is that of the payload.
	Length uint32
}

func computeChecksum(segment uint64, offset int, data []byte) uint32 {
	seed := (segment<<32 | uint64(offset)) * 0x9e3779b97f4a7c15
	return crc32.Update(uint32(seed>>32), castagnoli, data)
}

func alignToPage(offset int) int {
	return (offset + pageBytes - 1) / pageBytes * pageBytes
}

// decodeRecord returns the payload of the record that starts data, which was
// read at offset.
func decodeRecord(data []byte, segment uint64, offset int) (payload []byte, isValid bool) {
	if len(data) < headerBytes {
		return nil, false
	}
	end := headerBytes + int(binary.LittleEndian.Uint32(data[4:]))
	if end > len(data) || computeChecksum(segment, offset, data[4:end]) != binary.LittleEndian.Uint32(data) {
		return nil, false
	}
	return data[headerBytes:end], true
}

type record struct {
	position Position
	payload  []byte
}

// decodeGroup returns the records and the padded end of the group at offset.
// A group that is not entirely valid has no records.
func decodeGroup(content []byte, segment uint64, offset int) (records []record, next int) {
	if offset+headerBytes > len(content) {
		return nil, 0
	}
	header := content[offset : offset+headerBytes]
	end := offset + headerBytes + int(binary.LittleEndian.Uint32(header[4:]))
	if end > len(content) || computeChecksum(segment, offset, header[4:]) != binary.LittleEndian.Uint32(header) {
		return nil, 0
	}
	for offset += headerBytes; offset < end; {
		payload, isValid := decodeRecord(content[offset:end], segment, offset)
		if !isValid {
			return nil, 0
		}
		records = append(records, record{Position{segment, uint32(offset), uint32(len(payload))}, payload})
		offset += headerBytes + len(payload)
	}
	return records, alignToPage(end)
}

// decodeSegment returns the records of the leading valid groups and their end.
// isDamaged is set if a valid group follows an invalid one: the later group was
// written after the earlier one was synced, so this is not a torn write.
func decodeSegment(content []byte, segment uint64) (records []record, end int, isDamaged bool) {
	for {
		group, next := decodeGroup(content, segment, end)
		if len(group) == 0 {
			break
		}
		records, end = append(records, group...), next
	}
	for offset := end + pageBytes; offset < len(content); offset += pageBytes {
		if group, _ := decodeGroup(content, segment, offset); len(group) > 0 {
			return records, end, true
		}
	}
	return records, end, false
}
