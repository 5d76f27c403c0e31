package migrate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/importclient"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

const (
	// maxFileDuration ends a file of a slow source, which bounds the work that a kill loses.
	maxFileDuration = 30 * time.Second
	// importTimeout bounds one send, and one ingest with its retries. It detects a frozen node.
	importTimeout = time.Minute
	// ingestFallbackDelay is how long the ingests of a span fail before it is written in transactions.
	// TiKV ingests only while all peers of a region are up, and commits while most are.
	ingestFallbackDelay  = 15 * time.Second
	ingestRetryInterval  = 20 * time.Millisecond
	splitBatchRangeCount = 64
	// maxInlineValueBytes is the default of an adapter's --inline-value-bytes. An adapter writes a longer
	// value twice in an ingest, and once in a transaction. See journal/migration-at-scale.md.
	maxInlineValueBytes = 4 << 10
)

var (
	errRegionChanged = errors.New("the region has changed or has no leader")
	errNotFenceable  = errors.New("the region has no short key at which it can be split")
	errLongValues    = errors.New("most bytes are in values that an adapter would write twice")
)

// ingestSpan ingests span in files. rest is the part that the target does not ingest, or nil.
//
// Every file holds rows of one snapshot with one commit timestamp, so a repeated ingest changes nothing.
// A late one could restore a deleted row, so each file that may still be ingested is fenced: see fenceIngests.
func (c *snapshotCopier) ingestSpan(ctx context.Context, span mvcc.Span, progress *rangeProgress) (rest *mvcc.Span, _ error) {
	c.splitAhead(ctx, span.Start)
	scanner := c.source.newScanner(span, c.timestamp)
	for failureTime := (time.Time{}); ; {
		// These rows decide whether the file is worth an ingest.
		err := scanner.bufferRows(ctx, BatchBytes/2)
		if err != nil {
			return nil, err
		} else if len(scanner.rows) == 0 {
			c.addCopied(span)
			return nil, nil
		}
		file := &ingestFile{snapshotCopier: c, progress: progress}
		if err = file.ingestRows(ctx, span, scanner); err == nil {
			c.keyCount.Add(file.rowCount)
			c.byteCount.Add(file.byteCount)
			if next := scanner.rows; len(next) > 0 {
				c.addCopied(mvcc.Span{Start: span.Start, End: next[0].key})
				span.Start = next[0].key
			}
			failureTime = time.Time{}
			continue
		}
		progress.readBytes.Add(-file.byteCount)
		if permanent, isPermanent := errors.AsType[permanentError](err); isPermanent {
			return nil, permanent.error
		} else if file.mayBeIngested {
			if err := c.target.fenceIngests(ctx, file.span); err != nil {
				return nil, err
			}
		}
		slog.Debug("file was not ingested", "rows", file.rowCount, "error", txnclient.RedactError(err))
		if failureTime.IsZero() {
			failureTime = time.Now()
		}
		switch code := status.Code(err); {
		case code == codes.Unimplemented || code == codes.FailedPrecondition:
			c.fallbackLog.Do(func() {
				c.printProgress("copy: writing transactions, which is slower, because --to-pd does not ingest: %v", err)
			})
			return &span, nil
		case isRefusal(err):
			return nil, c.target.describePermanentFailure("ingest rows", err)
		case errors.Is(err, errNotFenceable) || errors.Is(err, errLongValues):
			return &span, nil
		case time.Since(failureTime) > c.getFallbackDelay():
			c.fallbackTime.Store(new(time.Now()))
			c.fallbackLog.Do(func() {
				c.printProgress("copy: writing a range in transactions, because its ingests keep failing: %s", txnclient.RedactError(err))
			})
			return &span, nil
		}
		if clock.Sleep(ctx, min(retryInterval, ingestRetryInterval+time.Since(failureTime))) != nil {
			return nil, context.Cause(ctx)
		}
		scanner = c.source.newScanner(span, c.timestamp)
	}
}

// getFallbackDelay is short after a recent fallback, since a node that is down fails many ranges in turn.
func (c *snapshotCopier) getFallbackDelay() time.Duration {
	if last := c.fallbackTime.Load(); last != nil && time.Since(*last) < importTimeout {
		return retryInterval
	}
	return ingestFallbackDelay
}

// splitAhead gives the target the source's region bounds from key on, in batches. Single
// ranges would wait for each other's splits and scatters.
func (c *snapshotCopier) splitAhead(ctx context.Context, key []byte) {
	c.splitMutex.Lock()
	defer c.splitMutex.Unlock()
	if index := findSpanIndex(c.meter.spans, key); index >= c.splitRangeCount {
		c.splitRangeCount = min(index+splitBatchRangeCount, len(c.meter.spans))
		// On TiKV such a batch takes all of splitTimeout, and would delay every range.
		if stores, err := c.target.listStores(ctx); err == nil && !slices.ContainsFunc(stores, isTiKVStore) {
			c.target.splitAtBounds(ctx, true, c.meter.spans[index:c.splitRangeCount]...)
		}
	}
}

// ingestFile is one attempt to ingest one file.
type ingestFile struct {
	*snapshotCopier
	progress *rangeProgress
	region   *metapb.Region
	leader   *metapb.Peer
	isTiKV   bool
	// span holds the keys that the file may have.
	span                mvcc.Span
	firstKey, lastKey   []byte
	rowCount, byteCount int64
	// mayBeIngested means that a request to ingest the file has had no definite answer.
	mayBeIngested bool
}

// ingestRows consumes a prefix of the rows of scanner, which has at least one in span, and ingests them.
// Afterwards scanner.rows is empty only if no row remains.
func (f *ingestFile) ingestRows(ctx context.Context, span mvcc.Span, scanner *rowScanner) error {
	// In a region of its own, no other split or ingest disturbs the file. This also spreads the work over the nodes.
	f.target.splitAtBounds(ctx, true, span)
	f.firstKey = scanner.rows[0].key
	peers, err := f.locateRegion(ctx)
	if err != nil {
		return err
	} else if !f.isTiKV && hasMostlyLongValues(scanner.rows) {
		return errLongValues
	}
	f.span = f.span.Intersect(span)
	metas, err := f.sendRows(ctx, peers, scanner)
	if err != nil {
		return err
	}
	// The file has an epoch from before this check, so the fence of whoever revokes the assignment changes it.
	if err := f.verifyOwnership(ctx); err != nil {
		return permanentError{err}
	}
	return f.requestIngest(ctx, metas)
}

func hasMostlyLongValues(rows []row) bool {
	longBytes := 0
	for index := range rows {
		if length := len(rows[index].value); length > maxInlineValueBytes {
			longBytes += length
		}
	}
	return longBytes > sumRowBytes(rows)/2
}

// locateRegion returns the connections of the nodes that need the file.
func (f *ingestFile) locateRegion(ctx context.Context) (peers []*grpc.ClientConn, _ error) {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	region, err := f.target.store.GetPDClient().GetRegion(ctx, f.firstKey)
	if err != nil {
		return nil, err
	} else if region == nil || region.Meta == nil || region.Leader.GetStoreId() == 0 {
		return nil, errRegionChanged
	}
	f.region, f.leader, f.span = region.Meta, region.Leader, mvcc.Span{Start: region.Meta.StartKey, End: region.Meta.EndKey}
	if !f.span.Contains(f.firstKey) {
		return nil, errRegionChanged
	} else if findFenceKey(f.span) == nil {
		return nil, errNotFenceable
	}
	for _, peer := range f.region.Peers {
		connection, store, err := f.target.connectToStore(ctx, peer.StoreId)
		if err != nil {
			return nil, err
		}
		// Adapters share their store, so one of them stages the file for all.
		if f.isTiKV = isTiKVStore(store); f.isTiKV || peer.StoreId == f.leader.StoreId {
			peers = append(peers, connection)
		}
	}
	if len(peers) == 0 {
		return nil, errRegionChanged
	}
	return peers, nil
}

func (c *cluster) connectToStore(ctx context.Context, storeID uint64) (*grpc.ClientConn, *metapb.Store, error) {
	store, err := c.store.GetPDClient().GetStore(ctx, storeID)
	if err != nil {
		return nil, nil, err
	}
	connection, err := c.getConnection(store.GetAddress())
	return connection, store, err
}

// sendRows streams the file to peers, one page of the scanner at a time.
func (f *ingestFile) sendRows(ctx context.Context, peers []*grpc.ClientConn, scanner *rowScanner) ([]*import_sstpb.SSTMeta, error) {
	streamContext, cancel := context.WithCancel(ctx)
	defer cancel()
	sendTimer := time.AfterFunc(importTimeout, cancel)
	defer sendTimer.Stop()
	meta := importclient.NewMeta(f.region)
	meta.Range = &import_sstpb.Range{}
	stream := importclient.OpenWriter(streamContext, peers, meta, false)
	for endTime := time.Now().Add(maxFileDuration); !stream.HasFailed(); {
		// A lock on the source can delay the read for longer than importTimeout.
		sendTimer.Stop()
		next, err := scanner.peekRow(ctx)
		if sendTimer.Reset(importTimeout); err != nil {
			return nil, permanentError{err}
		} else if next == nil || !f.span.Contains(next.key) || f.rowCount > 0 && (f.byteCount >= int64(f.config.FileBytes) || time.Now().After(endTime)) {
			break
		}
		stream.SendPairs(f.ingestTS, f.takePairs(scanner)...)
	}
	metas, err := stream.Close()
	if err == nil && (len(metas) == 0 || stream.HasFailed()) {
		err = errors.New("a node has not accepted all rows of the file")
	}
	for _, written := range metas {
		written.Range = &import_sstpb.Range{Start: codec.EncodeBytes(nil, f.firstKey), End: codec.EncodeBytes(nil, f.lastKey)}
	}
	return metas, err
}

// takePairs consumes the scanner's buffered rows in f.span, up to about BatchBytes.
func (f *ingestFile) takePairs(scanner *rowScanner) []*import_sstpb.Pair {
	values, pairs, byteCount := make([]import_sstpb.Pair, len(scanner.rows)), make([]*import_sstpb.Pair, 0, len(scanner.rows)), 0
	for index := range scanner.rows {
		current := &scanner.rows[index]
		if !f.span.Contains(current.key) || byteCount > BatchBytes {
			break
		}
		values[index] = import_sstpb.Pair{Key: current.key, Value: current.value}
		pairs, byteCount, f.lastKey = append(pairs, &values[index]), byteCount+current.getSize(), current.key
	}
	scanner.rows = scanner.rows[len(pairs):]
	f.rowCount, f.byteCount = f.rowCount+int64(len(pairs)), f.byteCount+int64(byteCount)
	f.progress.readBytes.Add(int64(byteCount))
	return pairs
}

// requestIngest follows the region's leader, and waits while that is busy.
func (f *ingestFile) requestIngest(ctx context.Context, metas []*import_sstpb.SSTMeta) error {
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	for delay := ingestRetryInterval; ; delay = min(2*delay, time.Second) {
		connection, _, err := f.target.connectToStore(ctx, f.leader.StoreId)
		if err != nil {
			return err
		}
		response, err := import_sstpb.NewImportSSTClient(connection).MultiIngest(ctx, &import_sstpb.MultiIngestRequest{
			Context: &kvrpcpb.Context{RegionId: f.region.Id, RegionEpoch: f.region.RegionEpoch, Peer: f.leader}, Ssts: metas})
		refusal := response.GetError()
		if f.mayBeIngested = !isDefiniteRefusal(refusal); refusal == nil {
			return err
		} else if refusal.NotLeader.GetLeader() != nil {
			f.leader = refusal.NotLeader.Leader
		} else if refusal.NotLeader == nil && refusal.ServerIsBusy == nil {
			return fmt.Errorf("region %d has refused the ingest: %s", f.region.Id, refusal.Message)
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

func isDefiniteRefusal(refusal *errorpb.Error) bool {
	return refusal.GetNotLeader() != nil || refusal.GetServerIsBusy() != nil || refusal.GetEpochNotMatch() != nil
}
