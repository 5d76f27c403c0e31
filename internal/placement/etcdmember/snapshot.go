package etcdmember

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"

	"github.com/parvane/kvbridge/internal/base/clock"
)

// The body of a snapshot request is the length of a Raft message, the message and the database.
const (
	snapshotLengthBytes     = 8
	maxSnapshotMessageBytes = 64 << 20
)

// serveSnapshot verifies the leader's database before etcd replaces its own with it.
func (m *Member) serveSnapshot(current *server, writer http.ResponseWriter, request *http.Request) {
	file, err := os.CreateTemp(current.directory, "received-*.db")
	var body io.Reader
	if err == nil {
		defer func() { _, _ = file.Close(), os.Remove(file.Name()) }() // A remaining file is removed with the replica.
		body, err = receiveSnapshot(request.Body, file)
	}
	if err == nil {
		request = request.Clone(request.Context())
		request.Body = io.NopCloser(body)
		current.peerHandler.ServeHTTP(writer, request)
		return
	}
	m.config.Logger.Warn("cannot accept the database from etcd's leader", "error", err)
	if errors.Is(err, errCorrupt) && clock.Sleep(request.Context(), scrubLifetime) == nil {
		// After a failure the leader sends its database again.
		_, _ = m.requestAdmission(request.Context(), admissionRequest{Generation: current.generation, ShouldScrub: true})
	}
	http.Error(writer, err.Error(), http.StatusInternalServerError)
}

// receiveSnapshot writes the database in body to file, verifies it and returns a copy of body.
func receiveSnapshot(body io.Reader, file *os.File) (io.Reader, error) {
	message, err := readSnapshotMessage(body)
	if err != nil {
		return nil, err
	}
	databaseBytes, err := io.Copy(file, body)
	if err == nil {
		_, err = scanDatabase(file.Name())
	}
	return io.MultiReader(bytes.NewReader(message), io.NewSectionReader(file, 0, databaseBytes)), err
}

// readSnapshotMessage returns the bytes of body that precede the database.
func readSnapshotMessage(body io.Reader) ([]byte, error) {
	var message bytes.Buffer
	if _, err := io.CopyN(&message, body, snapshotLengthBytes); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint64(message.Bytes())
	if length > maxSnapshotMessageBytes {
		return nil, fmt.Errorf("snapshot message has %d bytes, expected at most %d", length, maxSnapshotMessageBytes)
	}
	_, err := io.CopyN(&message, body, int64(length))
	return message.Bytes(), err
}
