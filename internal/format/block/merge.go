package block

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// Merger iterates over the rows of several tiers within a key range. Of equal keys it returns
// only the row of the tier that was added first, even if that is a tombstone.
type Merger struct {
	keys kv.Range
	// direction is 1 for ascending order and -1 for descending order.
	direction int
	// cursors are the tiers with rows left, in order of precedence.
	cursors []cursor
	// leader is the index of the cursor at the current row, or -1 before the first row.
	leader int
	// rivalKey is the next key of any other cursor, or nil if there is none.
	rivalKey []byte
}

// cursor is a position in disjoint blocks.
type cursor struct {
	// blocks are in iteration order, and begin with the current one.
	blocks []*Block
	// endIndex is the index that follows the current block's last row within the range, in iteration order.
	index, endIndex int
	key             []byte
}

// Reset empties the merger and keeps its memory.
func (m *Merger) Reset(keys kv.Range, isReverse bool) {
	*m = Merger{keys: keys, direction: 1, cursors: m.cursors[:0], leader: -1}
	if isReverse {
		m.direction = -1
	}
}

// AddTier adds disjoint blocks, which are in iteration order. It must precede the first Next.
func (m *Merger) AddTier(blocks []*Block) {
	if tier := (cursor{blocks: blocks}); m.enterBlock(&tier) {
		m.cursors = append(m.cursors, tier)
	}
}

// CountMaxRows bounds the number of rows that Next will return.
func (m *Merger) CountMaxRows() (rowCount int) {
	for index := range m.cursors {
		c := &m.cursors[index]
		rowCount += m.direction * (c.endIndex - c.index)
		for _, rows := range c.blocks[1:] {
			rowCount += rows.GetRowCount()
		}
	}
	return rowCount
}

// enterBlock moves c to the first row within the range of its first block that has one, or reports false.
func (m *Merger) enterBlock(c *cursor) bool {
	for ; len(c.blocks) > 0; c.blocks = c.blocks[1:] {
		rows := c.blocks[0]
		low, high := 0, rows.GetRowCount()
		if high > 0 && bytes.Compare(rows.GetKey(0), m.keys.Begin) < 0 {
			low = rows.Seek(m.keys.Begin)
		}
		if low < high && bytes.Compare(rows.GetLastKey(), m.keys.End) >= 0 {
			high = rows.Seek(m.keys.End)
		}
		if low < high {
			if c.index, c.endIndex = low, high; m.direction < 0 {
				c.index, c.endIndex = high-1, low-1
			}
			c.key = rows.GetKey(c.index)
			return true
		}
	}
	return false
}

// advanceCursor moves the cursor at index to its next row, or removes it and reports false.
func (m *Merger) advanceCursor(index int) bool {
	c := &m.cursors[index]
	if c.index += m.direction; c.index != c.endIndex {
		c.key = c.blocks[0].GetKey(c.index)
		return true
	}
	if c.blocks = c.blocks[1:]; m.enterBlock(c) {
		return true
	}
	m.cursors = slices.Delete(m.cursors, index, index+1)
	return false
}

func (m *Merger) compareKeys(a, b []byte) int { return m.direction * bytes.Compare(a, b) }

// Next returns the next row, which aliases its block, or false at the end.
func (m *Merger) Next() (row kv.Pair, hasRow bool) {
	// One tier has most rows, so a row usually costs one comparison.
	isStillLeader := m.leader >= 0 && m.advanceCursor(m.leader) &&
		(len(m.cursors) == 1 || m.compareKeys(m.cursors[m.leader].key, m.rivalKey) < 0)
	if !isStillLeader && !m.selectLeader() {
		return row, false
	}
	c := &m.cursors[m.leader]
	return kv.Pair{Key: c.key, Value: c.blocks[0].GetValue(c.index)}, true
}

// selectLeader sets leader and rivalKey, and skips the rows that the leader's overrides.
func (m *Merger) selectLeader() bool {
	if m.leader = -1; len(m.cursors) == 0 {
		return false
	}
	m.leader, m.rivalKey = 0, nil
	for index := 1; index < len(m.cursors); {
		key := m.cursors[index].key
		switch order := m.compareKeys(key, m.cursors[m.leader].key); {
		case order == 0:
			m.advanceCursor(index)
			continue
		case order < 0:
			m.leader, m.rivalKey = index, m.cursors[m.leader].key
		case m.rivalKey == nil || m.compareKeys(key, m.rivalKey) < 0:
			m.rivalKey = key
		}
		index++
	}
	return true
}
