package admin

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/tikv/client-go/v2/util/codec"
)

// The type flags of the values in TiDB's index keys and clustered row keys.
const (
	nullFlag     = 0
	bytesFlag    = 1
	intFlag      = 3
	unsignedFlag = 4
)

// Describe returns the text form of the key, followed by its Location if it has one.
func (k Key) Describe() string {
	if location := k.Location(); location != "" {
		return fmt.Sprintf("%s (%s)", k, location)
	}
	return k.String()
}

// Location decodes a key of TiDB, as in "table 18 row 312" or `table 18 index 2
// entry 7, "open"`. It is empty for any other key.
func (k Key) Location() string {
	rest, isTableKey := bytes.CutPrefix(k, []byte("t"))
	rest, tableID, err := codec.DecodeInt(rest)
	if !isTableKey || err != nil || tableID < 0 {
		return ""
	}
	if handle, isRow := bytes.CutPrefix(rest, []byte("_r")); isRow && len(handle) > 0 {
		if suffix, rowID, err := codec.DecodeInt(handle); err == nil && len(suffix) == 0 {
			return fmt.Sprintf("table %d row %d", tableID, rowID)
		}
		return fmt.Sprintf("table %d row %s", tableID, formatKeyValues(handle))
	}
	if entry, isIndex := bytes.CutPrefix(rest, []byte("_i")); isIndex {
		if values, indexID, err := codec.DecodeInt(entry); err == nil {
			return strings.TrimSuffix(fmt.Sprintf("table %d index %d entry %s", tableID, indexID, formatKeyValues(values)), " entry ")
		}
	}
	return fmt.Sprintf("table %d", tableID)
}

// formatKeyValues ends with "..." at the first value that is not NULL, an integer or a string.
func formatKeyValues(encoded []byte) string {
	var texts []string
	for len(encoded) > 0 {
		text, rest, err := decodeKeyValue(encoded[0], encoded[1:])
		if err != nil {
			text, rest = "...", nil
		}
		texts, encoded = append(texts, text), rest
	}
	return strings.Join(texts, ", ")
}

func decodeKeyValue(flag byte, encoded []byte) (text string, rest []byte, _ error) {
	switch flag {
	case nullFlag:
		return "NULL", encoded, nil
	case bytesFlag:
		rest, value, err := codec.DecodeBytes(encoded, nil)
		return `"` + Key(value).String() + `"`, rest, err
	case intFlag:
		rest, value, err := codec.DecodeInt(encoded)
		return fmt.Sprint(value), rest, err
	case unsignedFlag:
		rest, value, err := codec.DecodeUint(encoded)
		return fmt.Sprint(value), rest, err
	}
	return "", nil, errors.ErrUnsupported
}
