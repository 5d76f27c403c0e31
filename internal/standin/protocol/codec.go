package protocol

import (
	"encoding/binary"
	"errors"

	"github.com/parvane/kvbridge/internal/kv"
)

// ErrMalformed means that a message or a log entry cannot be decoded.
var ErrMalformed = errors.New("malformed store message")

// decoder reads fields from data. After the first error every field is zero.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) fail() {
	d.data, d.err = nil, ErrMalformed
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

// readCount reads the length of a list whose elements take at least one byte.
func (d *decoder) readCount() int {
	count := d.readUvarint()
	if count > uint64(len(d.data)) {
		d.fail()
		return 0
	}
	return int(count)
}

// readBytes returns a slice of the input, with no spare capacity.
func (d *decoder) readBytes() []byte {
	length := d.readCount()
	value := d.data[:length:length]
	d.data = d.data[length:]
	return value
}

func (d *decoder) readByte() byte {
	if len(d.data) == 0 {
		d.fail()
		return 0
	}
	value := d.data[0]
	d.data = d.data[1:]
	return value
}

func (d *decoder) readUint64() uint64 {
	if len(d.data) < 8 {
		d.fail()
		return 0
	}
	value := binary.LittleEndian.Uint64(d.data)
	d.data = d.data[8:]
	return value
}

func appendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendVersion appends the payload of a commit or read version reply.
func AppendVersion(buffer []byte, version kv.Version) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(version))
}

// DecodeVersion is the inverse of AppendVersion.
func DecodeVersion(payload []byte) (kv.Version, error) {
	input := decoder{data: payload}
	version := kv.Version(input.readUint64())
	return version, input.err
}
