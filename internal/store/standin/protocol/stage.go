package protocol

import (
	"encoding/binary"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// PayloadID names a staged block. Clients draw it at random.
type PayloadID [16]byte

// StageRequest is a KindStage request, which a storage node also stores verbatim.
// It makes Block durable on one node before a commit refers to it.
type StageRequest struct {
	ClusterID uint64
	// ReadVersion is that of the commit, which can only succeed within one version
	// window after it. That tells the node when the block is garbage.
	ReadVersion kv.Version
	ID          PayloadID
	Block       Block
}

// Append appends the encoded request.
func (r *StageRequest) Append(buffer []byte) []byte {
	buffer = AppendVersion(binary.LittleEndian.AppendUint64(buffer, r.ClusterID), r.ReadVersion)
	return AppendBlock(append(buffer, r.ID[:]...), r.Block)
}

// DecodeStageRequest returns a request whose block aliases payload.
func DecodeStageRequest(payload []byte) (request StageRequest, err error) {
	input := newDecoder(payload)
	request.ClusterID, request.ReadVersion = input.ReadLittleEndian(), kv.Version(input.ReadLittleEndian())
	copiedCount := copy(request.ID[:], input.Rest)
	if request.Block, _, err = DecodeBlock(input.Rest[copiedCount:]); err == nil {
		_, err = request.Block.GetDecodedLength()
	}
	return request, err
}

// AppendNodeID appends the payload of a KindStage reply.
func AppendNodeID(buffer []byte, node NodeID) []byte {
	return binary.AppendUvarint(buffer, uint64(node))
}

// GetReference returns the block that stands for the staged one in the log.
func (r *StageRequest) GetReference() Block {
	id := r.ID
	return Block{Team: r.Block.Team, Encoding: EncodingReference, Data: binary.AppendUvarint(id[:], uint64(len(r.Block.Data)))}
}

// DecodeReference returns the ID and the size of the block to which an
// EncodingReference block refers.
func (b Block) DecodeReference() (id PayloadID, byteCount int, err error) {
	input := newDecoder(b.Data[copy(id[:], b.Data):])
	byteCount = int(min(input.ReadUvarint(), maxBlockBytes))
	return id, byteCount, input.getError()
}
