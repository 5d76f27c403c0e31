package etcdmember

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
)

// The layout of bbolt's pages. A header holds the page's ID (8 bytes), flags (2),
// element count (2) and count of overflow pages (4). A branch element holds its
// key's offset (4) and length (4), and a child's ID (8). A leaf element holds flags,
// its key's offset and length, and its value's length (4 each).
const (
	pageHeaderBytes   = 16
	pageElementBytes  = 16
	bucketHeaderBytes = 16
	metaPageCount     = 2
	branchPageFlag    = 1
	leafPageFlag      = 2
	bucketElementFlag = 1
)

// pageChecker validates the page trees of a bbolt file. bbolt's own Check panics
// in a separate goroutine on an invalid file without a stored free list, as etcd's is.
type pageChecker struct {
	file      io.ReaderAt
	pageBytes uint64
	// isVisited has an element for each page of the file.
	isVisited []bool
}

// keyOrder is the last key of an in-order traversal of one bucket.
type keyOrder struct {
	lastKey  []byte
	isBranch bool
}

// advanceTo reports whether key may follow. A branch key must equal its child's first key,
// by which bbolt finds the element to replace when it rewrites the child.
func (o *keyOrder) advanceTo(key []byte, isLeaf bool) bool {
	comparison := bytes.Compare(key, o.lastKey)
	isValid := o.isBranch && comparison == 0 || !o.isBranch && comparison > 0
	o.lastKey, o.isBranch = key, !isLeaf
	return isValid
}

// readPage returns a page followed by its overflow pages.
func (c *pageChecker) readPage(pageID uint64) ([]byte, error) {
	pageCount := uint64(len(c.isVisited))
	if pageID < metaPageCount || pageID >= pageCount {
		return nil, fmt.Errorf("page %d is outside the file's %d pages", pageID, pageCount)
	}
	header := make([]byte, pageHeaderBytes)
	if _, err := c.file.ReadAt(header, int64(pageID*c.pageBytes)); err != nil {
		return nil, fmt.Errorf("read page %d: %w", pageID, err)
	}
	endID := pageID + 1 + uint64(binary.NativeEndian.Uint32(header[12:]))
	if binary.NativeEndian.Uint64(header) != pageID || endID > pageCount {
		return nil, fmt.Errorf("page %d has an invalid header", pageID)
	}
	for id := pageID; id < endID; id++ {
		if c.isVisited[id] {
			return nil, fmt.Errorf("page %d has two references", id)
		}
		c.isVisited[id] = true
	}
	page := make([]byte, (endID-pageID)*c.pageBytes)
	if _, err := c.file.ReadAt(page, int64(pageID*c.pageBytes)); err != nil {
		return nil, fmt.Errorf("read page %d: %w", pageID, err)
	}
	return page, nil
}

func (c *pageChecker) checkTree(pageID uint64, order *keyOrder) error {
	page, err := c.readPage(pageID)
	if err != nil {
		return err
	}
	return c.checkElements(pageID, page, order)
}

func (c *pageChecker) checkElements(pageID uint64, page []byte, order *keyOrder) error {
	flags, count := binary.NativeEndian.Uint16(page[8:]), int(binary.NativeEndian.Uint16(page[10:]))
	isLeaf := flags == leafPageFlag
	if !isLeaf && (flags != branchPageFlag || count == 0) || pageHeaderBytes+count*pageElementBytes > len(page) {
		return fmt.Errorf("page %d has invalid flags %#x or element count %d", pageID, flags, count)
	}
	for index := range count {
		element := page[pageHeaderBytes+index*pageElementBytes:]
		getField := func(index int) uint64 { return uint64(binary.NativeEndian.Uint32(element[4*index:])) }
		keyStart, keyBytes, valueBytes := getField(0), getField(1), uint64(0)
		if isLeaf {
			keyStart, keyBytes, valueBytes = getField(1), getField(2), getField(3)
		}
		keyEnd := keyStart + keyBytes
		if keyEnd+valueBytes > uint64(len(element)) || !order.advanceTo(element[keyStart:keyEnd], isLeaf) {
			return fmt.Errorf("element %d of page %d is out of bounds or out of order", index, pageID)
		}
		var err error
		if !isLeaf {
			err = c.checkTree(binary.NativeEndian.Uint64(element[8:]), order)
		} else if getField(0)&bucketElementFlag != 0 {
			err = c.checkBucket(pageID, element[keyEnd:keyEnd+valueBytes])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkBucket takes a bucket's header, which is followed by its only page if the root's ID is 0.
func (c *pageChecker) checkBucket(pageID uint64, value []byte) error {
	if len(value) >= bucketHeaderBytes && binary.NativeEndian.Uint64(value) != 0 {
		return c.checkTree(binary.NativeEndian.Uint64(value), &keyOrder{})
	}
	if len(value) < bucketHeaderBytes+pageHeaderBytes {
		return fmt.Errorf("page %d has a truncated bucket", pageID)
	}
	// bbolt frees the page with this ID when the bucket outgrows its inline page.
	if inlineID := binary.NativeEndian.Uint64(value[bucketHeaderBytes:]); inlineID != 0 {
		return fmt.Errorf("page %d has an inline bucket with page ID %d, expected 0", pageID, inlineID)
	}
	return c.checkElements(pageID, value[bucketHeaderBytes:], &keyOrder{})
}
