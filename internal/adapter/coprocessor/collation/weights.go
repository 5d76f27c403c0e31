package collation

import "encoding/binary"

// VisitWeights calls visit for each weight in the sort key of text. It is not for
// Binary, UTF8Binary and PaddedBinary. sortKey is the result of AppendSortKey for text.
func (c Collation) VisitWeights(text, sortKey []byte, visit func(weight uint32)) {
	if c == GeneralCI || c == UnicodeCI || c == Unicode0900AICI {
		for ; len(sortKey) > 0; sortKey = sortKey[2:] {
			visit(uint32(binary.BigEndian.Uint16(sortKey)))
		}
		return
	}
	// These weights have no fixed size in a sort key.
	table := c.getChineseTable()
	for text = c.trimPadding(text); len(text) > 0; {
		weight, rest, isValid := table.readWeight(text)
		if !isValid {
			return
		}
		visit(weight)
		text = rest
	}
}
