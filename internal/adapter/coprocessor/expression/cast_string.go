package expression

import (
	"encoding/binary"
	"fmt"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

func (c *cast) convertToString(result, operand *value) (err error) {
	text := c.text[:0]
	switch c.sourceKind {
	case intKind:
		switch {
		case c.source.Code == sqltype.TypeBit:
			return c.convertBitsToString(result, operand.Int)
		case c.source.Code == sqltype.TypeYear && operand.Int == 0:
			text = append(text, "0000"...)
		default:
			text = appendInteger(text, operand.Int, c.source.IsUnsigned())
		}
	case realKind:
		bitSize := 64
		if c.source.Code == sqltype.TypeFloat {
			bitSize = 32
		}
		text = sqltype.AppendReal(text, operand.Real, sqltype.Unspecified, bitSize)
	case decimalKind:
		text = operand.Decimal.AppendText(text)
	case timeKind:
		text = operand.GetTime().AppendText(text)
	case durationKind:
		text = operand.GetDuration().AppendText(text)
	default:
		text = append(text, operand.Bytes...)
	}
	c.text = text
	if c.target.Length >= 0 {
		err = c.fitText()
	}
	result.Bytes = c.text
	return err
}

func (c *cast) convertBitsToString(result *value, bits int64) error {
	if c.target.Length < 1 || c.target.Length > 8 {
		return fmt.Errorf("Unsupported ret_field_type.Flen %d", c.target.Length) //nolint:staticcheck // TiKV's wording.
	}
	c.text = binary.BigEndian.AppendUint64(c.text[:0], uint64(bits))
	result.Bytes = c.text[8-c.target.Length:]
	return nil
}

// fitText truncates c.text to the target's length, and pads it for BINARY(N).
func (c *cast) fitText() error {
	limit := int(c.target.Length)
	length, end := len(c.text), limit
	switch c.target.Charset {
	case "utf8", "utf8mb4", "gbk", "gb18030":
		length, end = utf8.RuneCount(sqltype.ReplaceInvalidUTF8(c.text)), 0
		for range min(limit, length) {
			_, size := utf8.DecodeRune(c.text[end:])
			end += size
		}
	}
	if length > limit {
		c.text = c.text[:end]
		err := c.context.HandleTruncation(sqltype.NewError(sqltype.CodeDataTooLong, "Data Too Long, field len %d, data len %d", limit, length))
		if err != nil {
			return err
		}
	}
	if padding := limit - len(c.text); padding > 0 && c.target.Code == sqltype.TypeString && c.target.IsBinaryString() {
		if limit > cap(c.text) { // The request chooses limit, so reserve it before the allocation.
			if err := c.context.ReserveMemory(limit); err != nil {
				return err
			}
		}
		c.text = append(c.text, make([]byte, padding)...)
	}
	return nil
}
