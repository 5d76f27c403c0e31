package server

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/wirecheck"
)

// generatedMessage is a message with gogo's generated marshalling.
type generatedMessage interface {
	Size() int
	MarshalToSizedBuffer([]byte) (int, error)
	Unmarshal([]byte) error
}

// codec calls the generated marshalling of kvproto's messages directly, where
// gRPC's own codec would wrap each message by reflection and size it twice.
type codec struct{}

// Name implements encoding.CodecV2.
func (codec) Name() string {
	return proto.Name
}

// Marshal implements encoding.CodecV2.
func (codec) Marshal(value any) (mem.BufferSlice, error) {
	var account *replybudget.Account
	if charged, isCharged := value.(chargedMessage); isCharged {
		value, account = charged.message, charged.account
	}
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return encoding.GetCodecV2(proto.Name).Marshal(value)
	}
	size := message.Size()
	defer account.BeginEncoding(size)()
	buffer, data := replybudget.NewBuffer(account, size)
	_, err := message.MarshalToSizedBuffer(data)
	return mem.BufferSlice{buffer}, err
}

// Unmarshal implements encoding.CodecV2. The generated code of requests copies
// their bytes, so the buffer can return to the pool.
func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, value)
	}
	buffer := transport.MaterializeMessage(data)
	defer buffer.Free()
	if request, isDecoded := value.(wirecheck.Message); isDecoded {
		if err := transport.AdmitMessage(request, buffer.ReadOnlyData()); err != nil {
			return err
		}
	}
	err := message.Unmarshal(buffer.ReadOnlyData())
	if err == nil && hasUnknownEnum(message) {
		return errUnknownEnum
	}
	return err
}

// responseCodec decodes from memory of its own. The generated code of
// coprocessor.Response keeps slices of its input, which a pool would reuse.
type responseCodec struct{ codec }

// Unmarshal implements encoding.CodecV2.
func (responseCodec) Unmarshal(data mem.BufferSlice, value any) error {
	return value.(generatedMessage).Unmarshal(data.Materialize())
}
