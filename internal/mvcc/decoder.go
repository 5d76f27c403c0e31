package mvcc

import (
	"encoding/binary"
	"fmt"
)

// decoder consumes a stored value. After the first failure every read returns
// zero, and finish reports ErrCorrupt. Returned slices alias the input.
type decoder struct {
	data      []byte
	isInvalid bool
}

func (d *decoder) fail() {
	d.data, d.isInvalid = nil, true
}

func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.data)) {
		d.fail()
		return nil
	}
	result := d.data[:length:length]
	d.data = d.data[length:]
	return result
}

func (d *decoder) readByte() byte {
	if data := d.readBytes(1); len(data) == 1 {
		return data[0]
	}
	return 0
}

func (d *decoder) readFixed() uint64 {
	if data := d.readBytes(timestampBytes); len(data) == timestampBytes {
		return binary.BigEndian.Uint64(data)
	}
	return 0
}

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.fail()
		return 0
	}
	d.data = d.data[length:]
	return value
}

// readCount reads the length of a list whose elements take at least one byte each.
func (d *decoder) readCount() int {
	count := d.readUvarint()
	if count > uint64(len(d.data)) {
		d.fail()
		return 0
	}
	return int(count)
}

func (d *decoder) readPrefixed() []byte {
	return d.readBytes(d.readUvarint())
}

func (d *decoder) finish(kind string) error {
	if d.isInvalid || len(d.data) > 0 {
		return fmt.Errorf("%w: invalid %s encoding", ErrCorrupt, kind)
	}
	return nil
}

func appendPrefixed(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

func getFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}
