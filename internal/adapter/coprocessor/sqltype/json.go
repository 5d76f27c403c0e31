package sqltype

import (
	"encoding/binary"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/binaryjson"
)

// GetJSON returns a value of KindJSON.
func (v *Value) GetJSON() binaryjson.Value { return binaryjson.View(v.Bytes) }

// GetJSONTime returns the content of a JSON date, datetime or timestamp.
func GetJSONTime(document binaryjson.Value) (result Time, isTime bool) {
	if document.Type < binaryjson.TypeDate || document.Type > binaryjson.TypeTimestamp {
		return 0, false
	}
	return Time(document.GetBits()), true
}

// GetJSONDuration returns the content of a value of binaryjson.TypeDuration. Content that is out of range gives zero.
func GetJSONDuration(document binaryjson.Value) Duration {
	duration, _ := NewDuration(int64(document.GetBits()), int(min(binary.LittleEndian.Uint32(document.Body[8:]), MaxFSP)))
	return duration
}

// AppendJSON appends t as an encoded JSON value.
func (t Time) AppendJSON(output []byte) []byte {
	typeCodes := [...]byte{TypeDate: binaryjson.TypeDate, TypeDatetime: binaryjson.TypeDatetime, TypeTimestamp: binaryjson.TypeTimestamp}
	return binaryjson.AppendBits(output, typeCodes[t.GetTypeCode()], uint64(t))
}

// AppendJSON appends d as an encoded JSON value.
func (d Duration) AppendJSON(output []byte) []byte {
	return binary.LittleEndian.AppendUint32(binaryjson.AppendBits(output, binaryjson.TypeDuration, uint64(d.Nanoseconds)), uint32(d.FSP))
}

// AppendJSONText appends document as MySQL displays it.
func AppendJSONText(output []byte, document binaryjson.Value) []byte {
	return document.AppendText(output, func(output []byte, temporal binaryjson.Value) []byte {
		if datetime, isTime := GetJSONTime(temporal); isTime {
			return datetime.WithFSP(MaxFSP).AppendText(output)
		}
		return Duration{Nanoseconds: GetJSONDuration(temporal).Nanoseconds, FSP: MaxFSP}.AppendText(output)
	})
}
