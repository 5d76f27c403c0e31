// Package wirecheck checks the wire form of a protobuf message before gogo's
// generated code decodes it. That code limits neither its recursion nor its
// allocations, and a process cannot recover from the exhaustion of either.
package wirecheck

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// MaxDepth is TiKV's recursion limit for plans.
const MaxDepth = 1000

var (
	// ErrMalformed means that the wire form is invalid, or that it has a group.
	ErrMalformed = errors.New("malformed protobuf field")
	// ErrTooDeep means that the nesting exceeds MaxDepth.
	ErrTooDeep = fmt.Errorf("messages are nested deeper than the recursion limit %d", MaxDepth)
)

// Message is a pointer to a struct with gogo's generated decoder.
type Message interface {
	ProtoMessage()
	Unmarshal(data []byte) error
}

// Size describes the decoded form of a message.
type Size struct {
	// MessageCount includes the outermost message.
	MessageCount int
	// OverheadBytes estimates the memory of nested messages and repeated fields,
	// without the content of bytes and strings.
	OverheadBytes int64
}

// MeasureMessage returns the size that data has when it is decoded into the type of
// message. Without an error, message.Unmarshal(data) recurses at most MaxDepth levels.
func MeasureMessage(message Message, data []byte) (size Size, err error) {
	err = size.addMessage(getSchema(message), data, 1)
	return size, err
}

// DecodeMessage decodes data into message if MeasureMessage accepts it.
func DecodeMessage(message Message, data []byte) error {
	if _, err := MeasureMessage(message, data); err != nil {
		return err
	}
	return message.Unmarshal(data)
}

func (s *Size) addMessage(schema *messageSchema, data []byte, depth int) error {
	if depth > MaxDepth {
		return ErrTooDeep
	}
	s.MessageCount++
	for len(data) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		// No protocol here has groups, and tipb's decoder skips them recursively.
		if tagSize < 0 || wireType == protowire.StartGroupType {
			return ErrMalformed
		}
		data = data[tagSize:]
		valueSize := protowire.ConsumeFieldValue(number, wireType, data)
		if valueSize < 0 {
			return ErrMalformed
		}
		if int(number) < len(schema.fields) && schema.fields[number] != nil {
			if err := s.addField(schema.fields[number], wireType, data[:valueSize], depth); err != nil {
				return err
			}
		}
		data = data[valueSize:]
	}
	return nil
}

// addField refuses the values whose end the generated decoder would read past, after
// which it would parse other tags than were checked: a packed field with an incomplete
// last element, and a map's key or value with another wire type.
func (s *Size) addField(field *fieldSchema, wireType protowire.Type, value []byte, depth int) error {
	switch {
	case wireType == field.wireType:
		if s.OverheadBytes += field.elementBytes; field.nested != nil {
			content, _ := protowire.ConsumeBytes(value)
			return s.addMessage(field.nested, content, depth+1)
		}
	case wireType == protowire.BytesType && field.isRepeated:
		for packed, _ := protowire.ConsumeBytes(value); len(packed) > 0; s.OverheadBytes += field.elementBytes {
			elementSize := protowire.ConsumeFieldValue(0, field.wireType, packed)
			if elementSize < 0 {
				return ErrMalformed
			}
			packed = packed[elementSize:]
		}
	default:
		return ErrMalformed
	}
	return nil
}
