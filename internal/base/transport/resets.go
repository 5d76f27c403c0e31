package transport

import "golang.org/x/net/http2"

// resetScanner finds the RST_STREAM frames that a gRPC server sends. It sends one
// whenever it ends a stream before the client, which then abandons its message.
type resetScanner struct {
	header                     frameHeader
	headerLength, skippedBytes int
}

// scan takes the next bytes of the connection.
func (s *resetScanner) scan(data []byte, onReset func(streamID uint32)) {
	for len(data) > s.skippedBytes {
		count := copy(s.header[s.headerLength:], data[s.skippedBytes:])
		data, s.skippedBytes = data[s.skippedBytes+count:], 0
		if s.headerLength += count; s.headerLength == frameHeaderBytes {
			header := s.header.decode()
			s.headerLength, s.skippedBytes = 0, int(header.Length)
			if header.Type == http2.FrameRSTStream {
				onReset(header.StreamID)
			}
		}
	}
	s.skippedBytes -= len(data)
}

// recentStreams is a set that keeps at least the last MaxConcurrentStreams stream IDs.
type recentStreams struct{ current, previous map[uint32]bool }

func (r *recentStreams) add(streamID uint32) {
	if r.current == nil || len(r.current) == MaxConcurrentStreams {
		r.current, r.previous = map[uint32]bool{}, r.current
	}
	r.current[streamID] = true
}

func (r *recentStreams) contains(streamID uint32) bool {
	return r.current[streamID] || r.previous[streamID]
}
