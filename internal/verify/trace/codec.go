package trace

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/gogo/protobuf/proto"
	golangproto "github.com/golang/protobuf/proto" //nolint:staticcheck // kvproto registers its enums there.

	"github.com/parvane/kvbridge/internal/verify/model"
)

// This file converts between kvproto's messages and JSON. The standard mapping
// would print keys in base64 and timestamps as 18-digit strings.

const (
	logicalBits = 18
	// maxRepeatedBytes bounds what one {"repeat": ...} object expands to.
	maxRepeatedBytes = 16 << 20
	minRepeatedBytes = 32
)

// field describes a field of a protobuf message.
type field struct {
	name  string
	index int
	// enumValues is nil unless the field holds an enum.
	enumValues map[string]int32
}

var timestampFieldNames = []string{
	"ts", "version", "start_version", "commit_version", "lock_version", "max_version",
	"resolved_locks", "committed_locks", "txn", "status", "wait_for_txn",
}

func (f field) isTimestamp() bool {
	return strings.HasSuffix(f.name, "_ts") || slices.Contains(timestampFieldNames, f.name)
}

var fieldsByType sync.Map

func listFields(messageType reflect.Type) []field {
	if fields, isCached := fieldsByType.Load(messageType); isCached {
		return fields.([]field)
	}
	var fields []field
	for index := range messageType.NumField() {
		f := field{index: index}
		for option := range strings.SplitSeq(messageType.Field(index).Tag.Get("protobuf"), ",") {
			if name, isName := strings.CutPrefix(option, "name="); isName {
				f.name = name
			} else if enum, isEnum := strings.CutPrefix(option, "enum="); isEnum {
				f.enumValues = golangproto.EnumValueMap(enum) //nolint:staticcheck // See the import.
			}
		}
		if f.name != "" {
			fields = append(fields, f)
		}
	}
	fieldsByType.Store(messageType, fields)
	return fields
}

func isBytes(value reflect.Value) bool {
	return value.Kind() == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8
}

func isDefault(value reflect.Value) bool {
	return value.IsZero() || (value.Kind() == reflect.Slice && value.Len() == 0)
}

func joinPath(path, name string) string {
	if path == "" {
		return name
	}
	return path + "." + name
}

// visitValues calls visit for every scalar and byte string inside value.
func visitValues(value reflect.Value, f field, visit func(reflect.Value, field)) {
	switch {
	case value.Kind() == reflect.Pointer && !value.IsNil():
		for _, inner := range listFields(value.Type().Elem()) {
			visitValues(value.Elem().Field(inner.index), inner, visit)
		}
	case value.Kind() == reflect.Slice && !isBytes(value):
		for index := range value.Len() {
			visitValues(value.Index(index), f, visit)
		}
	case value.Kind() != reflect.Pointer:
		visit(value, f)
	}
}

func visitTimestamps(message proto.Message, visit func(ts uint64) uint64) {
	visitValues(reflect.ValueOf(message), field{}, func(value reflect.Value, f field) {
		if value.Kind() == reflect.Uint64 && f.isTimestamp() {
			if ts := visit(value.Uint()); ts != value.Uint() {
				value.SetUint(ts)
			}
		}
	})
}

func cloneMessage[Message proto.Message](message Message) Message {
	return cloneValue(reflect.ValueOf(message)).Interface().(Message)
}

// cloneValue shares byte strings, which this package never modifies in place.
func cloneValue(value reflect.Value) reflect.Value {
	switch {
	case value.Kind() == reflect.Pointer && !value.IsNil():
		clone := reflect.New(value.Type().Elem())
		for _, f := range listFields(value.Type().Elem()) {
			if inner := value.Elem().Field(f.index); !inner.IsZero() {
				clone.Elem().Field(f.index).Set(cloneValue(inner))
			}
		}
		return clone
	case value.Kind() == reflect.Slice && !isBytes(value):
		clone := reflect.MakeSlice(value.Type(), value.Len(), value.Len())
		for index := range value.Len() {
			clone.Index(index).Set(cloneValue(value.Index(index)))
		}
		return clone
	}
	return value
}

func encodeJSON(value any) string {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // Strings and decoded JSON always encode.
	return strings.TrimSuffix(buffer.String(), "\n")
}

func encodeMessage(message any) string { return encodeValue(reflect.ValueOf(message), field{}) }

func encodeValue(value reflect.Value, f field) string {
	var parts []string
	switch {
	case isBytes(value):
		return encodeBytes(value.Bytes())
	case value.Kind() == reflect.Pointer && value.IsNil():
		return "null"
	case value.Kind() == reflect.Pointer:
		for _, inner := range listFields(value.Type().Elem()) {
			if innerValue := value.Elem().Field(inner.index); !isDefault(innerValue) {
				parts = append(parts, `"`+inner.name+`":`+encodeValue(innerValue, inner))
			}
		}
		return "{" + strings.Join(parts, ",") + "}"
	case value.Kind() == reflect.Slice:
		for index := range value.Len() {
			parts = append(parts, encodeValue(value.Index(index), f))
		}
		return "[" + strings.Join(parts, ",") + "]"
	case f.enumValues != nil:
		return encodeJSON(fmt.Sprint(value.Interface()))
	case value.Kind() == reflect.Uint64 && value.Uint() == model.MaxTimestamp:
		return `"max"`
	case value.Kind() == reflect.Uint64 && f.isTimestamp() && value.Uint()>>logicalBits != 0:
		return fmt.Sprintf(`"%d:%d"`, value.Uint()>>logicalBits, value.Uint()&(1<<logicalBits-1))
	}
	return encodeJSON(value.Interface())
}

func encodeBytes(data []byte) string {
	for size := 1; size <= 8 && len(data) >= minRepeatedBytes; size++ {
		if len(data)%size == 0 && bytes.Equal(data[size:], data[:len(data)-size]) {
			return fmt.Sprintf(`{"repeat":%s,"count":%d}`, encodeBytes(data[:size]), len(data)/size)
		}
	}
	if slices.ContainsFunc(data, func(b byte) bool { return b < ' ' || b > '~' }) {
		return `{"hex":"` + hex.EncodeToString(data) + `"}`
	}
	return encodeJSON(string(data))
}

func decodeMessage(tree, message any, path string) error {
	object, isObject := tree.(map[string]any)
	if !isObject {
		return newTypeError(path, "an object", tree)
	}
	target := reflect.ValueOf(message).Elem()
	fields := listFields(target.Type())
	for _, name := range slices.Sorted(maps.Keys(object)) {
		index := slices.IndexFunc(fields, func(f field) bool { return f.name == name })
		if index < 0 {
			return fmt.Errorf("unknown field %q", joinPath(path, name))
		}
		if err := decodeValue(object[name], target.Field(fields[index].index), fields[index], joinPath(path, name)); err != nil {
			return err
		}
	}
	return nil
}

func newTypeError(path, expected string, tree any) error {
	return fmt.Errorf("%s: expected %s, got %.60s", path, expected, encodeJSON(tree))
}

func decodeValue(tree any, target reflect.Value, f field, path string) error {
	switch {
	case isBytes(target):
		data, isValid := decodeBytes(tree)
		if !isValid {
			return newTypeError(path, `a string, {"hex": H} or {"repeat": S, "count": N} of at most 16 MiB`, tree)
		}
		target.SetBytes(data)
	case target.Kind() == reflect.Pointer && tree == nil && !strings.HasSuffix(path, "]"):
	case target.Kind() == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return decodeMessage(tree, target.Interface(), path)
	case target.Kind() == reflect.Slice:
		items, isList := tree.([]any)
		if !isList {
			return newTypeError(path, "an array", tree)
		}
		target.Set(reflect.MakeSlice(target.Type(), len(items), len(items)))
		for index, item := range items {
			if err := decodeValue(item, target.Index(index), f, fmt.Sprintf("%s[%d]", path, index)); err != nil {
				return err
			}
		}
	default:
		return decodeScalar(tree, target, f, path)
	}
	return nil
}

func decodeScalar(tree any, target reflect.Value, f field, path string) error {
	text, isString := tree.(string)
	switch {
	case f.enumValues != nil:
		number, isKnown := f.enumValues[text]
		if !isKnown {
			return newTypeError(path, fmt.Sprint("one of ", slices.Sorted(maps.Keys(f.enumValues))), tree)
		}
		target.SetInt(int64(number))
	case isString && target.Kind() == reflect.Uint64:
		ts, isValid := decodeTimestamp(text)
		if !isValid {
			return newTypeError(path, `a number, "max" or "PHYSICAL:LOGICAL"`, tree)
		}
		target.SetUint(ts)
	case tree == nil || json.Unmarshal([]byte(encodeJSON(tree)), target.Addr().Interface()) != nil:
		return newTypeError(path, "a value of type "+target.Kind().String(), tree)
	}
	return nil
}

func decodeTimestamp(text string) (uint64, bool) {
	if text == "max" {
		return model.MaxTimestamp, true
	}
	physicalText, logicalText, _ := strings.Cut(text, ":")
	physical, physicalErr := strconv.ParseUint(physicalText, 10, 64-logicalBits)
	logical, logicalErr := strconv.ParseUint(logicalText, 10, logicalBits)
	return physical<<logicalBits | logical, physicalErr == nil && logicalErr == nil
}

func decodeBytes(tree any) ([]byte, bool) {
	if text, isString := tree.(string); isString {
		return []byte(text), true
	}
	object, _ := tree.(map[string]any)
	if text, isString := object["hex"].(string); isString && len(object) == 1 {
		data, err := hex.DecodeString(text)
		return data, err == nil
	}
	number, _ := object["count"].(json.Number)
	count, err := strconv.ParseUint(string(number), 10, 32)
	if err != nil || len(object) != 2 {
		return nil, false
	}
	unit, isValid := decodeBytes(object["repeat"])
	if !isValid || uint64(len(unit))*count > maxRepeatedBytes {
		return nil, false
	}
	return bytes.Repeat(unit, int(count)), true
}
