package witnessproto

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// echoServer returns the first message of Append, and then fails.
type echoServer struct{ Server }

func (echoServer) Append(stream Stream) error {
	message, err := stream.Receive()
	if err != nil {
		return err
	}
	return errors.Join(stream.Send(message), errors.New("witness is full"))
}

func serveEcho(t *testing.T) net.Conn {
	client, server := net.Pipe()
	go ServeSocket(t.Context(), server, echoServer{})
	return client
}

func TestSocketCarriesMessagesAndTheFinalError(t *testing.T) {
	stream, err := OpenSocket(t.Context(), serveEcho(t))
	require.NoError(t, err)
	require.NoError(t, stream.Send(exampleMessage))
	received, err := stream.Receive()
	require.NoError(t, err)
	require.Equal(t, exampleMessage, received)
	_, err = stream.Receive()
	require.EqualError(t, err, "witness is full")
	_, err = stream.Receive()
	require.ErrorIs(t, err, io.EOF)
}

func TestSocketRefusesAnotherPrefaceAndALongFrame(t *testing.T) {
	connection := serveEcho(t)
	_, err := io.WriteString(connection, "KVB-WITNESS/2\r\n\r\n")
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)

	connection = serveEcho(t)
	stream, err := OpenSocket(t.Context(), connection)
	require.NoError(t, err)
	require.NoError(t, binary.Write(connection, binary.BigEndian, uint32(maxFrameBytes+1)))
	_, err = stream.Receive()
	require.ErrorContains(t, err, "frame of 4194305 bytes")
}

func FuzzReceiveFrames(f *testing.F) {
	encoded := exampleMessage.Encode()
	f.Add(append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
	f.Add(binary.BigEndian.AppendUint32(nil, maxFrameBytes))
	f.Fuzz(func(t *testing.T, data []byte) {
		stream := socketStream{reader: bufio.NewReader(bytes.NewReader(data))}
		for _, err := stream.Receive(); err == nil; {
			_, err = stream.Receive()
		}
		require.LessOrEqual(t, stream.received.Cap(), 4*len(data)+4*bytes.MinRead)
	})
}
