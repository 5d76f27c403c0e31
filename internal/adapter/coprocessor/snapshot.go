package coprocessor

import (
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// regionSnapshot adapts the transactional read path to scan.Snapshot.
type regionSnapshot struct{ *txn.Reader }

func (s regionSnapshot) Get(key []byte) (scan.Pair, bool, error) {
	pair, isFound, err := s.Reader.Get(key)
	return scan.Pair(pair), isFound, err
}

func (s regionSnapshot) Scan(options scan.Options) (scan.Iterator, error) {
	scanner, err := s.Reader.Scan(txn.ScanOptions{
		Start: options.Start, End: options.End, Reverse: options.Reverse,
		KeyOnly: options.KeyOnly, ExpectedRowCount: options.ExpectedRowCount,
	})
	if err != nil {
		return nil, err
	}
	return regionIterator{scanner}, nil
}

func (s regionSnapshot) AnnounceScans(ranges []*coprocessor.KeyRange) {
	spans := make([]mvcc.Span, len(ranges))
	for index, keys := range ranges {
		spans[index] = mvcc.Span{Start: keys.Start, End: keys.End}
	}
	s.Reader.AnnounceScans(spans)
}

// reserveResponses refuses large responses while others wait to be sent, because
// the request's own memory budget ends before they are.
func (s regionSnapshot) reserveResponses(responses []*coprocessor.Response) error {
	byteCount := 0
	for _, response := range responses {
		byteCount += len(response.Data)
	}
	return s.ReserveReply(byteCount)
}

func getWaitTime(snapshot scan.Snapshot) time.Duration {
	if region, isRegion := snapshot.(regionSnapshot); isRegion {
		return region.GetWaitTime()
	}
	return 0
}

// getDataVersion returns 0 unless the task can use its client's cache. It must precede the task's reads.
func (t task) getDataVersion(snapshot scan.Snapshot) uint64 {
	if region, isRegion := snapshot.(regionSnapshot); isRegion && t.usesCache {
		return region.GetDataVersion()
	}
	return 0
}

type regionIterator struct{ scanner *txn.Scanner }

func (i regionIterator) Next() (scan.Pair, bool, error) {
	pair, isFound, err := i.scanner.Next()
	return scan.Pair(pair), isFound, err
}
