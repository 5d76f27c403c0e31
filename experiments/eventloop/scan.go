package main

import (
	"bytes"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const maxPageRowCount = 256

// rowIterator merges pages of the stored heads with pages of a region's entries.
type rowIterator struct {
	view    *keyView
	options mvcc.ScanOptions
	// query is the unread range of the stored heads, and unread that of the entries.
	query  kv.Query
	unread mvcc.Span

	pairs, pairBuffer            []kv.Pair
	entries, entryBuffer         []*entry
	hasMorePairs, hasMoreEntries bool
	isFirstPage                  bool

	pivot entry
	state mvcc.KeyState
	row   mvcc.Row
}

// Scan returns the view's only iterator.
func (v *keyView) Scan(options mvcc.ScanOptions) mvcc.Iterator {
	span, i := mvcc.Span{Start: options.Start, End: options.End}, &v.iterator
	if len(span.End) == 0 {
		span.End = v.command.region.End
	}
	keys := mvcc.HeadRange(mvcc.Transactional, span)
	*i = rowIterator{view: v, options: options, unread: span, pairBuffer: i.pairBuffer, entryBuffer: i.entryBuffer,
		hasMorePairs: true, hasMoreEntries: true, isFirstPage: true,
		query: kv.Query{Begin: keys.Begin, End: keys.End, Reverse: options.Reverse, Limit: min(max(options.ExpectedRowCount, 1), maxPageRowCount)}}
	return i
}

// loadPairs reads the next page of heads. Only the first can miss the cache.
func (i *rowIterator) loadPairs() error {
	c := i.view.command
	var result kv.Result
	switch {
	case i.isFirstPage && len(c.results) > 0:
		result = c.results[0]
	case i.isFirstPage && i.view.drawMiss():
		c.queries = append(c.queries, i.query)
		return errNeedsStore
	default:
		result = i.view.shard.server.table.readRange(i.pairBuffer[:0], &i.query)
		i.pairBuffer = result.Pairs
	}
	i.pairs, i.hasMorePairs, i.isFirstPage = result.Pairs, result.More, false
	if result.More && i.query.Reverse {
		i.query.End = i.pairs[len(i.pairs)-1].Key
	} else if result.More {
		i.query.Begin = kv.KeyAfter(i.pairs[len(i.pairs)-1].Key)
	}
	return nil
}

func (i *rowIterator) loadEntries() {
	tree, unread := i.view.command.region.entries, &i.unread
	i.entries, i.hasMoreEntries = i.entryBuffer[:0], false
	visit := func(e *entry) bool {
		if len(unread.End) > 0 && bytes.Compare(e.key, unread.End) >= 0 {
			return i.options.Reverse
		} else if bytes.Compare(e.key, unread.Start) < 0 {
			return false
		}
		if i.hasMoreEntries = len(i.entries) == i.query.Limit; !i.hasMoreEntries {
			i.entries = append(i.entries, e)
		} else if i.options.Reverse {
			unread.End = i.entries[len(i.entries)-1].key
		} else {
			unread.Start = e.key
		}
		return !i.hasMoreEntries
	}
	if i.options.Reverse {
		i.pivot.key = unread.End
		tree.DescendLessOrEqual(&i.pivot, visit)
	} else {
		i.pivot.key = unread.Start
		tree.AscendGreaterOrEqual(&i.pivot, visit)
	}
	i.entryBuffer = i.entries
}

// compareNextKeys is negative if the next pair precedes the next entry in scan order, and 0 if they have the same key.
func (i *rowIterator) compareNextKeys() int {
	if len(i.pairs) == 0 {
		return 1
	} else if len(i.entries) == 0 {
		return -1
	}
	order := bytes.Compare(mvcc.UserKey(i.pairs[0].Key), i.entries[0].key)
	if i.options.Reverse {
		return -order
	}
	return order
}

// Next implements mvcc.Iterator. It always reuses its row.
func (i *rowIterator) Next() (_ *mvcc.Row, err error) {
	if len(i.pairs) == 0 && i.hasMorePairs {
		if err := i.loadPairs(); err != nil {
			return nil, err
		}
	}
	if len(i.entries) == 0 && i.hasMoreEntries {
		i.loadEntries()
	}
	if len(i.pairs)+len(i.entries) == 0 {
		return nil, nil
	}
	var head []byte
	order := i.compareNextKeys()
	if i.row = (mvcc.Row{}); order <= 0 {
		i.row.Key, head, i.pairs = mvcc.UserKey(i.pairs[0].Key), i.pairs[0].Value, i.pairs[1:]
	}
	if order >= 0 {
		e := i.entries[0]
		if i.row.Key, i.row.Lock, i.entries = e.key, e.lock, i.entries[1:]; e.hasHead {
			head = e.head
		}
		if err := i.view.checkPendingWrite(e); err != nil {
			return nil, err
		}
	}
	i.state = mvcc.KeyState{Key: i.row.Key}
	if err := i.state.SetHead(head); err != nil {
		return nil, err
	}
	i.row.Newest = i.state.GetStoredNewest()
	i.row.Version, err = i.state.GetVersion(i.view, i.options.Timestamp)
	return &i.row, err
}
