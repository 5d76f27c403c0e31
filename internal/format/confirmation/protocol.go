package confirmation

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"net"
	"time"
)

const (
	// Preface starts a connection for Serve. An HTTP server refuses it at once.
	Preface = "KVB-CONFIRM/1\r\n\r\n"

	reportBytes = 16
	// maxUnansweredCount bounds the requests in flight on a connection, so that no write blocks.
	maxUnansweredCount = 64
	// idleTimeout ends the connection of a client that has disappeared.
	idleTimeout = time.Minute
)

// Report is a member's state at an instant after the request was sent.
type Report struct {
	// TermID identifies a term that no term of the member follows, and the processes that may confirm it.
	// It is 0 if the member knows none, or is not among those.
	TermID uint64
	// LastTimestamp is 0 unless the member holds that term. It is then at least every
	// timestamp that this term and the earlier ones have issued.
	LastTimestamp uint64
}

// Identity distinguishes a member from another one that has taken over its address.
type Identity [sha256.Size]byte

// ComputeIdentity returns the Identity of a member of a cluster.
func ComputeIdentity(clusterID uint64, memberName string) Identity {
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, clusterID), memberName...))
}

// Serve answers a connection that starts with Preface until it fails or ctx ends, and closes it.
func Serve(ctx context.Context, connection net.Conn, identity Identity, getReport func() Report) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(idleTimeout))
	requests := make([]byte, maxUnansweredCount)
	if _, err := io.ReadFull(connection, requests[:len(Preface)]); err != nil || string(requests[:len(Preface)]) != Preface {
		return
	}
	for replies := identity[:]; ; {
		if _, err := connection.Write(replies); err != nil {
			return
		}
		_ = connection.SetDeadline(time.Now().Add(idleTimeout))
		requestCount, err := connection.Read(requests)
		if err != nil || ctx.Err() != nil {
			return
		}
		report := getReport()
		replies = replies[:0]
		for range requestCount {
			replies = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(replies, report.TermID), report.LastTimestamp)
		}
	}
}

// readJointReport reads one report from each member. The result has a TermID only if all
// have the same, and the LastTimestamp of that term's holder if it is among them.
func readJointReport(readers []*bufio.Reader) (joint Report, _ error) {
	for index, reader := range readers {
		encoded, err := reader.Peek(reportBytes)
		if err != nil {
			return Report{}, err
		}
		if termID := binary.BigEndian.Uint64(encoded); index == 0 {
			joint.TermID = termID
		} else if termID != joint.TermID {
			joint.TermID = 0
		}
		joint.LastTimestamp = max(joint.LastTimestamp, binary.BigEndian.Uint64(encoded[8:]))
		_, _ = reader.Discard(reportBytes) // The bytes are buffered.
	}
	return joint, nil
}
