package sqltype

import (
	"cmp"
	"fmt"
	"unicode"
)

// NewPlanError reports a malformed plan in TiKV's wording.
func NewPlanError(format string, arguments ...any) error {
	return NewError(CodeOther, format, arguments...)
}

// FormatEnumName spells a protobuf enum value as TiKV's errors do: without
// underscores, and with acronyms in title case, as in EqInt.
func FormatEnumName(value fmt.Stringer) string {
	name := []rune(value.String())
	var formatted []rune
	for index, character := range name {
		if index > 0 && unicode.IsUpper(name[index-1]) && (index+1 == len(name) || !unicode.IsLower(name[index+1])) {
			character = unicode.ToLower(character)
		}
		if character != '_' {
			formatted = append(formatted, character)
		}
	}
	return string(formatted)
}

var namesByCode = map[uint8]string{
	TypeTiny: "Tiny", TypeShort: "Short", TypeLong: "Long", TypeFloat: "Float", TypeDouble: "Double", TypeNull: "Null",
	TypeTimestamp: "Timestamp", TypeLongLong: "LongLong", TypeInt24: "Int24", TypeDate: "Date", TypeDuration: "Duration",
	TypeDatetime: "DateTime", TypeYear: "Year", TypeVarchar: "VarChar", TypeBit: "Bit", TypeVector: "TiDbVectorFloat32",
	TypeJSON: "Json", TypeDecimal: "NewDecimal", TypeEnum: "Enum", TypeSet: "Set", TypeTinyBlob: "TinyBlob",
	TypeMediumBlob: "MediumBlob", TypeLongBlob: "LongBlob", TypeBlob: "Blob", TypeVarString: "VarString",
	TypeString: "String", TypeGeometry: "Geometry",
}

// GetCodeName returns the name of t.Code in TiKV's errors.
func (t *FieldType) GetCodeName() string { return cmp.Or(namesByCode[t.Code], "Unspecified") }
