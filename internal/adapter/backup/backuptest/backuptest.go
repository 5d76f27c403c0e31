// Package backuptest backs up and restores kvbridge or TiKV with the calls that BR's documentation describes.
package backuptest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	pd "github.com/tikv/pd/client"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
)

const retryDelay = 50 * time.Millisecond

// NewLocalBackend returns the storage of a request.
func NewLocalBackend(directory string) *brpb.StorageBackend {
	return &brpb.StorageBackend{Backend: &brpb.StorageBackend_Local{Local: &brpb.Local{Path: directory}}}
}

// Client is a connection to a cluster with a fixed count of stores. Its calls repeat what can pass, until their context ends.
type Client struct {
	*txnkv.Client
	// PD returns encoded region bounds.
	PD          pd.Client
	Connections map[uint64]*grpc.ClientConn
}

// Connect returns a client, which must be closed, once placement lists at least minStoreCount stores.
func Connect(ctx context.Context, pdAddresses []string, minStoreCount int) (_ *Client, err error) {
	c := &Client{Connections: map[uint64]*grpc.ClientConn{}}
	if c.PD, err = pd.NewClientWithContext(ctx, pdAddresses, pd.SecurityOption{}); err != nil {
		return nil, err
	}
	stores, err := c.PD.GetAllStores(ctx)
	for err == nil && len(stores) < minStoreCount {
		if err = clock.Sleep(ctx, retryDelay); err == nil {
			stores, err = c.PD.GetAllStores(ctx)
		}
	}
	for index := 0; index < len(stores) && err == nil; index++ {
		c.Connections[stores[index].Id], err = transport.Security{}.DialGRPC(stores[index].Address)
	}
	if err == nil {
		c.Client, err = txnkv.NewClient(pdAddresses)
	}
	return c, err
}

// Close closes all connections.
func (c *Client) Close() {
	for _, connection := range c.Connections {
		_ = connection.Close()
	}
	c.PD.Close()
	_ = c.Client.Close()
}

// ReadResponses sends request to one store, and returns its responses in key order.
func ReadResponses(ctx context.Context, connection *grpc.ClientConn, request *brpb.BackupRequest) (responses Backup, _ error) {
	stream, err := brpb.NewBackupClient(connection).Backup(ctx, request)
	for err == nil {
		var response *brpb.BackupResponse
		if response, err = stream.Recv(); err == nil {
			responses = append(responses, response)
		}
	}
	if responses.sortByKey(); errors.Is(err, io.EOF) {
		return responses, nil
	}
	return responses, err
}

// Backup is the responses to a request.
type Backup []*brpb.BackupResponse

func (b Backup) sortByKey() {
	slices.SortStableFunc(b, func(x, y *brpb.BackupResponse) int { return bytes.Compare(x.StartKey, y.StartKey) })
}

// GetChecksum returns the checksum of all files.
func (b Backup) GetChecksum() (sum sst.Checksum) {
	for _, response := range b {
		for _, file := range response.Files {
			sum = sst.Checksum{CRC64XOR: sum.CRC64XOR ^ file.Crc64Xor, RowCount: sum.RowCount + file.TotalKvs, RowBytes: sum.RowBytes + file.TotalBytes}
		}
	}
	return sum
}

// listGaps takes sorted, disjoint responses.
func (b Backup) listGaps(start, end []byte) (gaps []*kvrpcpb.KeyRange) {
	for _, response := range b {
		if !bytes.Equal(start, response.StartKey) {
			gaps = append(gaps, &kvrpcpb.KeyRange{StartKey: start, EndKey: response.StartKey})
		}
		if start = response.EndKey; bytes.Equal(start, end) {
			return gaps
		}
	}
	return append(gaps, &kvrpcpb.KeyRange{StartKey: start, EndKey: end})
}

// BackUp sends request to all stores until responses cover its range, and resolves the locks that they report.
func (c *Client) BackUp(ctx context.Context, request brpb.BackupRequest) (backup Backup, _ error) {
	request.ClusterId, request.Context = c.PD.GetClusterID(ctx), &kvrpcpb.Context{}
	for {
		var mutex sync.Mutex
		var calls sync.WaitGroup
		var responses Backup
		for _, connection := range c.Connections {
			calls.Go(func() {
				received, _ := ReadResponses(ctx, connection, &request) // The next round has what is missing.
				mutex.Lock()
				defer mutex.Unlock()
				responses = append(responses, received...)
			})
		}
		calls.Wait()
		var locks []*txnkv.Lock
		for _, response := range responses {
			span := mvcc.Span{Start: response.StartKey, End: response.EndKey}
			isOverlapping := func(other *brpb.BackupResponse) bool {
				return !span.Intersect(mvcc.Span{Start: other.StartKey, End: other.EndKey}).IsEmpty()
			}
			if lock := response.Error.GetKvError().GetLocked(); lock != nil {
				locks = append(locks, txnkv.NewLock(lock))
			} else if response.Error.GetMsg() != "" {
				return nil, errors.New(response.Error.Msg)
			} else if response.Error == nil && !slices.ContainsFunc(backup, isOverlapping) {
				backup = append(backup, response)
			}
		}
		backup.sortByKey()
		if request.SubRanges = backup.listGaps(request.StartKey, request.EndKey); len(request.SubRanges) == 0 {
			return backup, nil
		}
		_, resolved, _, err := c.GetLockResolver().ResolveLocksForRead(tikv.NewBackoffer(ctx, 60_000), request.EndVersion, locks, false)
		if err = errors.Join(err, clock.Sleep(ctx, retryDelay)); err != nil {
			return nil, fmt.Errorf("%d ranges are missing: %w", len(request.SubRanges), err)
		}
		request.Context.ResolvedLocks = append(request.Context.ResolvedLocks, resolved...)
	}
}

// ComputeChecksum scans the rows of span at ts, with newPrefix replaced by oldPrefix again.
func (c *Client) ComputeChecksum(span mvcc.Span, ts uint64, oldPrefix, newPrefix []byte) (sum sst.Checksum, _ error) {
	snapshot := c.GetSnapshot(ts)
	snapshot.SetScanBatchSize(1024)
	rows, err := snapshot.Iter(span.Start, span.End)
	for ; err == nil && rows.Valid(); err = rows.Next() {
		sum.AddRow(slices.Concat(oldPrefix, bytes.TrimPrefix(rows.Key(), newPrefix)), rows.Value())
	}
	return sum, err
}

func runConcurrently(ctx context.Context, backup Backup, concurrency int, run func(context.Context, *brpb.BackupResponse) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, response := range backup {
		if len(response.Files) > 0 {
			group.Go(func() error { return run(ctx, response) })
		}
	}
	return group.Wait()
}
