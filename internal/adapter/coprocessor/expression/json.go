package expression

import (
	"cmp"
	"errors"
	"slices"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/binaryjson"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

func (r registry) addJSON() {
	r.addJSONPaths()
	r.define("JsonTypeSig", "json -> string", func(call *Expression, arguments []*value) error {
		return call.setString(getJSONTypeName(arguments[0].GetJSON()))
	})
	r.define("JsonDepthSig", "json -> int", func(call *Expression, arguments []*value) error {
		return call.setInt(arguments[0].GetJSON().MeasureDepth())
	})
	r.define("JsonMemberOfSig", "json json -> int", func(call *Expression, arguments []*value) error {
		return call.setBool(arguments[0].GetJSON().IsMemberOf(arguments[1].GetJSON()))
	})
	r.define("JsonValidJsonSig JsonValidStringSig JsonValidOthersSig", "any -> int", testJSONValidity)
	r.define("JsonQuoteSig", "string -> string", func(call *Expression, arguments []*value) error {
		return call.setQuoted(arguments[0].Bytes, "\"\\\a\b\f\n\r\t\v", `"\abfnrtv`)
	})
	r.define("JsonUnquoteSig", "text -> string", unquoteJSONString)
	r.define("JsonArraySig", "nullable {json} -> json", withJSONMemory(createJSONArray))
	r.define("JsonObjectSig", "nullable {string json} -> json", withJSONMemory(createJSONObject))
	r.define("JsonMergeSig", "nullable json json {json} -> json", withJSONMemory(mergeJSON))
	r.define("JsonMergePatchSig", "nullable json json {json} -> json", withJSONMemory(patchJSON))
}

// Bytes of memory for each byte of input, while documents are rebuilt or parsed.
// The factors hold for the smallest elements.
const (
	jsonRebuildFactor = 12
	jsonParseFactor   = 40
)

// reserveJSONMemory reserves the memory in which arguments are combined into a document.
func (e *Expression) reserveJSONMemory(arguments []*value) error {
	byteCount := 0
	for _, argument := range arguments {
		byteCount += len(argument.Bytes)
	}
	return e.reserveMemory(jsonRebuildFactor * byteCount)
}

func withJSONMemory(compute method) method {
	return func(call *Expression, arguments []*value) error {
		if err := call.reserveJSONMemory(arguments); err != nil {
			return err
		}
		return compute(call, arguments)
	}
}

func (e *Expression) setJSON(document binaryjson.Value) error {
	return e.setBuffer(document.AppendEncoded(e.buffer))
}

// getJSONOrNull converts SQL's NULL to the JSON literal.
func getJSONOrNull(argument *value) binaryjson.Value {
	if argument.IsNull {
		return binaryjson.Null
	}
	return argument.GetJSON()
}

var jsonTypeNames = [...]string{
	binaryjson.TypeObject: "OBJECT", binaryjson.TypeArray: "ARRAY", binaryjson.TypeLiteral: "BOOLEAN", binaryjson.TypeString: "STRING",
	binaryjson.TypeInt: "INTEGER", binaryjson.TypeUint: "UNSIGNED INTEGER", binaryjson.TypeDouble: "DOUBLE", binaryjson.TypeOpaque: "OPAQUE",
	binaryjson.TypeDate: "DATE", binaryjson.TypeDatetime: "DATETIME", binaryjson.TypeTimestamp: "DATETIME", binaryjson.TypeDuration: "TIME",
}

func getJSONTypeName(document binaryjson.Value) string {
	if document.Type == binaryjson.TypeOpaque {
		if columnType := sqltype.NewFieldType(int32(document.Body[0]), 0); columnType.IsString() {
			return "BLOB"
		} else if columnType.Code == sqltype.TypeBit {
			return "BIT"
		}
	} else if binaryjson.Compare(document, binaryjson.Null) == 0 {
		return "NULL"
	}
	return jsonTypeNames[document.Type]
}

func testJSONValidity(call *Expression, arguments []*value) error {
	if argumentKind := call.arguments[0].Type.Kind; argumentKind != stringKind {
		return call.setBool(argumentKind == jsonKind)
	}
	if !utf8.Valid(arguments[0].Bytes) {
		return sqltype.ErrEncoding
	} else if err := call.reserveMemory(jsonParseFactor * len(arguments[0].Bytes)); err != nil {
		return err
	}
	_, err := binaryjson.Parse(arguments[0].Bytes)
	return call.setBool(err == nil)
}

func unquoteJSONString(call *Expression, arguments []*value) error {
	text := arguments[0].Bytes
	if len(text) < 2 || text[0] != '"' || text[len(text)-1] != '"' {
		return call.setBytes(text)
	} else if err := binaryjson.CheckQuoted(text); err != nil {
		return err
	}
	unquoted, err := binaryjson.AppendUnescaped(call.buffer, text[1:len(text)-1])
	if err != nil {
		return err
	}
	return call.setBuffer(unquoted)
}

func createJSONArray(call *Expression, arguments []*value) error {
	elements := make([]binaryjson.Value, len(arguments))
	for index, argument := range arguments {
		elements[index] = getJSONOrNull(argument)
	}
	return call.setJSON(binaryjson.NewArray(elements...))
}

func createJSONObject(call *Expression, arguments []*value) error {
	members := make([]binaryjson.Member, 0, len(arguments)/2)
	for pair := range slices.Chunk(arguments, 2) {
		if pair[0].IsNull {
			return errors.New("Data truncation: JSON documents may not contain NULL member names.") //nolint:staticcheck // TiKV's wording.
		} else if !utf8.Valid(pair[0].Bytes) {
			return sqltype.ErrEncoding
		}
		members = append(members, binaryjson.Member{Key: pair[0].Bytes, Value: getJSONOrNull(pair[1])})
	}
	object, err := binaryjson.NewObject(members)
	if err != nil {
		return err
	}
	return call.setJSON(object)
}

// foldJSON combines documents from left to right. Each step copies the result so far.
func foldJSON(call *Expression, documents []binaryjson.Value, combine func(left, right binaryjson.Value) binaryjson.Value) (binaryjson.Value, error) {
	result := documents[0]
	for _, document := range documents[1:] {
		result = combine(result, document)
		if err := call.context.ChargeWork(len(result.Body)); err != nil {
			return result, err
		}
	}
	return result, nil
}

// mergeJSON merges each run of adjacent objects first, and then the runs and the other values.
func mergeJSON(call *Expression, arguments []*value) error {
	if arguments[0].IsNull {
		return call.setNull()
	}
	isObject := func(index int) bool {
		return index < len(arguments) && getJSONOrNull(arguments[index]).Type == binaryjson.TypeObject
	}
	var parts, run []binaryjson.Value
	for index, argument := range arguments {
		if run = append(run, getJSONOrNull(argument)); isObject(index) && isObject(index+1) {
			continue
		}
		part, err := foldJSON(call, run, binaryjson.Merge)
		if err != nil {
			return err
		}
		parts, run = append(parts, part), run[:0]
	}
	merged, err := foldJSON(call, parts, binaryjson.Merge)
	return cmp.Or(err, call.setJSON(merged))
}

// patchJSON starts at the last argument that is not an object, because it replaces all before it.
func patchJSON(call *Expression, arguments []*value) error {
	var documents []binaryjson.Value
	for _, argument := range arguments {
		document := getJSONOrNull(argument)
		if document.Type != binaryjson.TypeObject {
			documents, call.result.IsNull = documents[:0], argument.IsNull
		}
		documents = append(documents, document)
	}
	patched, err := foldJSON(call, documents, binaryjson.MergePatch)
	return cmp.Or(err, call.setJSON(patched))
}
