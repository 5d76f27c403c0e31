package loopgrpc

import "time"

const (
	frameHeaderBytes   = 9
	messageHeaderBytes = 5
	// maxFrameBytes, defaultWindowBytes and headerTableBytes are HTTP/2's defaults.
	maxFrameBytes      = 16 << 10
	defaultWindowBytes = 65535
	headerTableBytes   = 4096
	maxWindowBytes     = 1<<31 - 1

	// MaxBorrowedBytes is the length above which a request belongs to its Handler.
	MaxBorrowedBytes = streamWindowBytes - messageHeaderBytes
	// streamWindowBytes bounds the undelivered requests of a Stream, unless its only one is longer.
	streamWindowBytes = 1 << 20
	// connectionWindowBytes is renewed on receipt, so that no stream can exhaust it.
	connectionWindowBytes = 32 << 20
	// maxUnsentBytes stops the delivery of a Stream's requests while its replies are unsent.
	maxUnsentBytes = 32 << 20
	// maxLoopStreams bounds the Streams of a connection. gRPC-Go gets the further ones.
	maxLoopStreams = 8

	// maxHeaderListBytes bounds a decoded header list; a longer one resets its stream.
	maxHeaderListBytes = 64 << 10
	// maxHeaderBlockBytes bounds the frames of a header list; more close the connection.
	maxHeaderBlockBytes = 2 * maxHeaderListBytes

	// maxOutputDataBytes stops the framing of replies while the socket's output is unwritten.
	maxOutputDataBytes = 256 << 10
	// maxOutputBytes stops the reading of the socket, which bounds the queued control frames.
	maxOutputBytes = 1 << 20
	// maxPipeBytes bounds each direction of the connection to gRPC-Go.
	maxPipeBytes = 256 << 10
	// estimationReplyBytes of replies suggest that the client's window limits them, so its estimation is answered.
	estimationReplyBytes = defaultWindowBytes / 2
	// maxIdleBufferBytes is the largest capacity that an empty buffer keeps at a tick.
	maxIdleBufferBytes = 64 << 10

	// A session counts time in ticks, so a pause of the process expires nothing.
	tickInterval = time.Second
	// A silent client gets a PING after keepaliveTicks, and is closed after as many again.
	keepaliveTicks = 10
	// drainTicks bounds the wait for the PING acknowledgement between the two GOAWAY frames.
	drainTicks = 5
	// lingerTicks bounds the wait for a client to read the last frames and close.
	lingerTicks = 10
)
