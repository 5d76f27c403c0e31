// Package sqltype holds SQL values, their types and the per-request evaluation
// context that decides whether a data error fails the query or becomes a warning.
package sqltype

import (
	"fmt"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
)

// MySQL's column type codes.
const (
	TypeUnspecified = 0
	TypeTiny        = 1
	TypeShort       = 2
	TypeLong        = 3
	TypeFloat       = 4
	TypeDouble      = 5
	TypeNull        = 6
	TypeTimestamp   = 7
	TypeLongLong    = 8
	TypeInt24       = 9
	TypeDate        = 10
	TypeDuration    = 11
	TypeDatetime    = 12
	TypeYear        = 13
	TypeVarchar     = 15
	TypeBit         = 16
	TypeVector      = 0xe1
	TypeJSON        = 0xf5
	TypeDecimal     = 0xf6
	TypeEnum        = 0xf7
	TypeSet         = 0xf8
	TypeTinyBlob    = 0xf9
	TypeMediumBlob  = 0xfa
	TypeLongBlob    = 0xfb
	TypeBlob        = 0xfc
	TypeVarString   = 0xfd
	TypeString      = 0xfe
	TypeGeometry    = 0xff
)

// MySQL's column flags.
const (
	FlagNotNull  = 1
	FlagUnsigned = 1 << 5
	// FlagParseToJSON makes a cast parse a string as a document instead of wrapping it.
	FlagParseToJSON = 1 << 18
	FlagBoolean     = 1 << 19
)

// Unspecified is the Length or Scale of a type that does not declare one.
const Unspecified = -1

// Kind is the representation in which a type's values are evaluated.
type Kind uint8

// KindNone is the kind of types that can be scanned and returned but not evaluated.
const (
	KindNone Kind = iota
	KindInt
	KindReal
	KindDecimal
	KindString
	KindTime
	KindDuration
	KindEnum
	KindJSON
	KindVector
)

// String returns the name that TiKV's error messages use.
func (k Kind) String() string {
	return [...]string{"None", "Int", "Real", "Decimal", "Bytes", "DateTime", "Duration", "Enum", "Json", "VectorFloat32"}[k]
}

var kindsByCode = [256]Kind{
	TypeTiny: KindInt, TypeShort: KindInt, TypeInt24: KindInt, TypeLong: KindInt,
	TypeLongLong: KindInt, TypeBit: KindInt, TypeYear: KindInt,
	TypeFloat: KindReal, TypeDouble: KindReal, TypeDecimal: KindDecimal,
	TypeTimestamp: KindTime, TypeDate: KindTime, TypeDatetime: KindTime, TypeDuration: KindDuration,
	TypeVarchar: KindString, TypeVarString: KindString, TypeString: KindString, TypeNull: KindString,
	TypeTinyBlob: KindString, TypeMediumBlob: KindString, TypeLongBlob: KindString, TypeBlob: KindString,
	TypeEnum: KindEnum, TypeJSON: KindJSON, TypeVector: KindVector,
}

// FieldType is the type of a column or of an expression's result.
type FieldType struct {
	Code        uint8
	Kind        Kind
	Flags       uint32
	Length      int32
	Scale       int32
	CollationID int32
	Charset     string
	// Elements are the names of an ENUM's values, starting with value 1.
	Elements []string
}

// NewFieldType returns a type without a declared length or scale. An unknown
// code becomes TypeUnspecified.
func NewFieldType(code int32, flags uint32) FieldType {
	if code < 0 || code > 0xff {
		code = TypeUnspecified
	}
	return FieldType{Code: uint8(code), Kind: kindsByCode[code], Flags: flags, Length: Unspecified, Scale: Unspecified}
}

// FromFieldTypeMessage converts the type of an expression. The message can be nil.
func FromFieldTypeMessage(message *tipb.FieldType) FieldType {
	fieldType := NewFieldType(message.GetTp(), message.GetFlag())
	fieldType.Length, fieldType.Scale = message.GetFlen(), message.GetDecimal()
	fieldType.CollationID, fieldType.Charset = message.GetCollate(), message.GetCharset()
	fieldType.Elements = message.GetElems()
	return fieldType
}

// FromColumnInfo converts the type of a scanned column.
func FromColumnInfo(column *tipb.ColumnInfo) FieldType {
	fieldType := NewFieldType(column.Tp, uint32(column.Flag))
	fieldType.Length, fieldType.Scale = column.ColumnLen, column.Decimal
	fieldType.CollationID, fieldType.Elements = column.Collation, column.Elems
	return fieldType
}

// IsUnsigned reports whether the type has the UNSIGNED flag.
func (t *FieldType) IsUnsigned() bool { return t.Flags&FlagUnsigned != 0 }

// IsString reports whether the type is a CHAR, VARCHAR, TEXT or their binary form.
func (t *FieldType) IsString() bool { return t.Kind == KindString && t.Code != TypeNull }

// IsBinaryString reports whether the type is a string with the binary collation.
func (t *FieldType) IsBinaryString() bool {
	if !t.IsString() {
		return false
	}
	rule, err := collation.Lookup(t.CollationID)
	return err == nil && rule == collation.Binary
}

// CheckEvaluable returns an error if values of the type cannot be evaluated.
func (t *FieldType) CheckEvaluable() error {
	if t.Kind == KindNone {
		return NewPlanError("Unsupported type: %s", t.GetCodeName())
	}
	return nil
}

// GetFSP returns the count of fractional-second digits of a temporal type.
func (t *FieldType) GetFSP() (int, error) {
	if t.Scale < Unspecified || t.Scale > MaxFSP {
		return 0, fmt.Errorf("invalid data type: Invalid fsp %d", t.Scale)
	}
	return int(max(t.Scale, 0)), nil
}
