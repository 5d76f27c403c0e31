package loopgrpc

import "bytes"

// outputQueue is the concatenation of parts and tail.
type outputQueue struct {
	parts     [][]byte
	partBytes int
	tail      bytes.Buffer
}

func (q *outputQueue) getLength() int { return q.partBytes + q.tail.Len() }

// addPart appends data without copying it.
func (q *outputQueue) addPart(data []byte) {
	q.parts = append(q.parts, bytes.Clone(q.tail.Bytes()), data)
	q.partBytes += q.tail.Len() + len(data)
	q.tail.Reset()
}

// takeBytes removes up to maxLength bytes. The result is valid until the next write.
func (q *outputQueue) takeBytes(maxLength int) []byte {
	if len(q.parts) == 0 {
		return q.tail.Next(maxLength)
	}
	part := q.parts[0]
	length := min(maxLength, len(part))
	if q.parts[0] = part[length:]; length == len(part) {
		q.parts[0], q.parts = nil, q.parts[1:]
	}
	q.partBytes -= length
	return part[:length]
}
