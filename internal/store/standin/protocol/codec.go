package protocol

import (
	"encoding/binary"
	"errors"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// ErrMalformed means that a message or a log entry cannot be decoded.
var ErrMalformed = errors.New("malformed store message")

// decoder reads the fields of a message.
type decoder struct{ binaryreader.Reader }

func newDecoder(data []byte) decoder {
	return decoder{binaryreader.Reader{Rest: data}}
}

func (d *decoder) getError() error {
	if d.IsInvalid {
		return ErrMalformed
	}
	return nil
}

// AppendVersion appends the payload of a commit or read version reply.
func AppendVersion(buffer []byte, version kv.Version) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(version))
}

// DecodeVersion is the inverse of AppendVersion.
func DecodeVersion(payload []byte) (kv.Version, error) {
	input := newDecoder(payload)
	version := kv.Version(input.ReadLittleEndian())
	return version, input.getError()
}
