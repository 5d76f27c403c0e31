package coprocessor

import (
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/pingcap/tipb/go-tipb"
	"google.golang.org/protobuf/encoding/protowire"
)

// maxMessageDepth is TiKV's recursion limit. The generated decoders have none,
// and a stack overflow cannot be recovered, so the wire form is checked first.
const maxMessageDepth = 1000

// messageSchema maps the numbers of a message's nested-message fields to their schemas.
type messageSchema map[protowire.Number]messageSchema

var (
	dagSchema      = buildMessageSchema(reflect.TypeFor[tipb.DAGRequest](), map[reflect.Type]messageSchema{})
	analyzeSchema  = buildMessageSchema(reflect.TypeFor[tipb.AnalyzeReq](), map[reflect.Type]messageSchema{})
	checksumSchema = buildMessageSchema(reflect.TypeFor[tipb.ChecksumRequest](), map[reflect.Type]messageSchema{})
)

func buildMessageSchema(messageType reflect.Type, known map[reflect.Type]messageSchema) messageSchema {
	if schema := known[messageType]; schema != nil {
		return schema
	}
	schema := messageSchema{}
	known[messageType] = schema
	for field := range messageType.Fields() {
		fieldType := field.Type
		for fieldType.Kind() == reflect.Pointer || fieldType.Kind() == reflect.Slice {
			fieldType = fieldType.Elem()
		}
		// The tag starts with the wire type and the field number.
		if tag := strings.Split(field.Tag.Get("protobuf"), ","); fieldType.Kind() == reflect.Struct && len(tag) > 1 {
			number, _ := strconv.ParseInt(tag[1], 10, 32)
			schema[protowire.Number(number)] = buildMessageSchema(fieldType, known)
		}
	}
	return schema
}

var errMalformedMessage = errors.New("malformed protobuf field")

// countMessages returns the count of messages in data, itself included.
func (s messageSchema) countMessages(data []byte, depth int) (int, error) {
	if depth > maxMessageDepth {
		return 0, fmt.Errorf("messages are nested deeper than the recursion limit %d", maxMessageDepth)
	}
	count := 1
	for len(data) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 || wireType == protowire.StartGroupType {
			return 0, errMalformedMessage
		}
		data = data[tagSize:]
		size := protowire.ConsumeFieldValue(number, wireType, data)
		if size < 0 {
			return 0, errMalformedMessage
		}
		if nested := s[number]; nested != nil && wireType == protowire.BytesType {
			content, _ := protowire.ConsumeBytes(data)
			nestedCount, err := nested.countMessages(content, depth+1)
			if err != nil {
				return 0, err
			}
			count += nestedCount
		}
		data = data[size:]
	}
	return count, nil
}
