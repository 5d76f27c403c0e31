package loopgrpc

import (
	"bytes"
	"net"
)

// maxRecordBytes is TLS's limit for the plaintext of one record.
const maxRecordBytes = 16 << 10

// errWouldBlock is a temporary net.Error, after which crypto/tls keeps an incomplete
// record and can read again, as it does after a read deadline.
var errWouldBlock error = wouldBlockError{}

type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "operation would block" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }

// recordBuffer is the connection below a tls.Conn. During the handshake it is the
// blocking socket. Once isDetached, it is two buffers that the loop fills and empties.
// A write then always succeeds, because crypto/tls cannot resume a failed one.
type recordBuffer struct {
	net.Conn
	isDetached bool
	input      []byte
	output     bytes.Buffer
}

// Read implements net.Conn.
func (b *recordBuffer) Read(buffer []byte) (int, error) {
	if !b.isDetached {
		return b.Conn.Read(buffer)
	} else if len(b.input) == 0 {
		return 0, errWouldBlock
	}
	count := copy(buffer, b.input)
	b.input = b.input[count:]
	return count, nil
}

// Write implements net.Conn.
func (b *recordBuffer) Write(data []byte) (int, error) {
	if !b.isDetached {
		return b.Conn.Write(data)
	}
	return b.output.Write(data)
}
