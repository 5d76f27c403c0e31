package server

import (
	"reflect"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
)

// visitEnums fills every message below value, and calls visit for each enum field.
func visitEnums(value reflect.Value, path string, visit func(path string, enum reflect.Value)) {
	if strings.Count(path, "SharedLockInfos") > 1 {
		return // LockInfo is recursive.
	}
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		visitEnums(value.Elem(), path, visit)
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		visitEnums(value.Index(0), path, visit)
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			visitEnums(fieldValue, path+"."+field.Name, visit)
		}
	default:
		if _, isEnum := value.Type().MethodByName("EnumDescriptor"); isEnum {
			visit(path, value)
		}
	}
}

// A newer kvproto with another enum field fails this test until hasUnknownEnum checks it.
func TestEveryEnumFieldOfACommandIsChecked(t *testing.T) {
	fieldCount := 0
	for _, wrapper := range new(tikvpb.BatchCommandsRequest_Request).XXX_OneofWrappers() {
		var command tikvpb.BatchCommandsRequest_Request
		variant := reflect.New(reflect.TypeOf(wrapper).Elem())
		reflect.ValueOf(&command).Elem().FieldByName("Cmd").Set(variant)
		if variant.Elem().Type().Field(0).Name == "Import" {
			continue // TiKV panics at any such request.
		}
		visitEnums(variant.Elem(), "", func(path string, enum reflect.Value) {
			require.False(t, isCommandUndecodable(&command), path)
			enum.SetInt(99)
			require.Equal(t, path != ".Prewrite.PessimisticActions", isCommandUndecodable(&command), path)
			enum.SetInt(0)
			fieldCount++
		})
	}
	require.Greater(t, fieldCount, 100)
}
