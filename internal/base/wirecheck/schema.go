package wirecheck

import (
	"reflect"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// messageSchema describes the fields of one generated message type.
type messageSchema struct {
	// fields is indexed by field number. An unknown field is nil or beyond the end.
	fields []*fieldSchema
}

type fieldSchema struct {
	wireType   protowire.Type
	isRepeated bool
	// elementBytes is the memory that one occurrence allocates, without the content of bytes and strings.
	elementBytes int64
	// nested is set for a message or a map entry.
	nested *messageSchema
}

// schemas maps the reflect.Type of a message pointer to its *messageSchema.
var schemas sync.Map

func getSchema(message Message) *messageSchema {
	pointerType := reflect.TypeOf(message)
	schema, isCached := schemas.Load(pointerType)
	if !isCached {
		schema, _ = schemas.LoadOrStore(pointerType, schemaBuilder{}.buildMessage(pointerType.Elem()))
	}
	return schema.(*messageSchema)
}

// schemaBuilder holds the schemas that are started, because message types can be recursive.
type schemaBuilder map[reflect.Type]*messageSchema

func (b schemaBuilder) buildMessage(messageType reflect.Type) *messageSchema {
	if schema := b[messageType]; schema != nil {
		return schema
	}
	schema := &messageSchema{}
	b[messageType] = schema
	for field := range messageType.Fields() {
		b.addField(schema, field.Type, field.Tag, "protobuf")
	}
	if message, hasOneof := reflect.New(messageType).Interface().(interface{ XXX_OneofWrappers() []any }); hasOneof {
		for _, wrapper := range message.XXX_OneofWrappers() {
			field := reflect.TypeOf(wrapper).Elem().Field(0)
			b.addField(schema, field.Type, field.Tag, "protobuf")
		}
	}
	return schema
}

// wireTypes maps the encodings of struct tags. The others are varints, the zero value.
var wireTypes = map[string]protowire.Type{"bytes": protowire.BytesType, "fixed32": protowire.Fixed32Type, "fixed64": protowire.Fixed64Type}

// growthFactor covers the spare capacity of a slice or map, and its copy while it grows.
const growthFactor = 2

func (b schemaBuilder) addField(schema *messageSchema, fieldType reflect.Type, tags reflect.StructTag, tagKey string) {
	// The tag starts with the encoding, the field number and the cardinality.
	tag := strings.Split(tags.Get(tagKey), ",")
	if len(tag) < 3 {
		return
	}
	field := &fieldSchema{wireType: wireTypes[tag[0]], isRepeated: tag[2] == "rep"}
	switch {
	case fieldType.Kind() == reflect.Map:
		field.elementBytes, field.nested = growthFactor*int64(fieldType.Key().Size()+fieldType.Elem().Size()), &messageSchema{}
		b.addField(field.nested, fieldType.Key(), tags, "protobuf_key")
		b.addField(field.nested, fieldType.Elem(), tags, "protobuf_val")
	case field.isRepeated:
		fieldType = fieldType.Elem()
		field.elementBytes = growthFactor * int64(fieldType.Size())
	}
	if fieldType.Kind() == reflect.Pointer {
		fieldType = fieldType.Elem()
		field.elementBytes += int64(fieldType.Size())
	}
	if fieldType.Kind() == reflect.Struct {
		field.nested = b.buildMessage(fieldType)
	}
	number, _ := strconv.Atoi(tag[1])
	for len(schema.fields) <= number {
		schema.fields = append(schema.fields, nil)
	}
	schema.fields[number] = field
}
