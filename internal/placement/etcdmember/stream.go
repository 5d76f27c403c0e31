package etcdmember

import (
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// streamChunkBytes is the data that one write deadline covers, so that a large message passes a slow link.
const streamChunkBytes = 64 << 10

// raftStreamWriter fails a write that the peer does not read, as etcd's own listener does. A blocked write
// would keep etcd from using the peer's next connection, and from applying the peer's removal or any later entry.
type raftStreamWriter struct{ http.ResponseWriter }

// Write implements http.ResponseWriter.
func (w raftStreamWriter) Write(data []byte) (writtenBytes int, _ error) {
	for chunk := range slices.Chunk(data, streamChunkBytes) {
		w.extendDeadline()
		byteCount, err := w.ResponseWriter.Write(chunk)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// Flush implements http.Flusher.
func (w raftStreamWriter) Flush() {
	w.extendDeadline()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // A later Write returns the error.
}

func (w raftStreamWriter) extendDeadline() {
	// It fails only on a closed connection, where the write fails too.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(rafthttp.DefaultConnWriteTimeout))
}
