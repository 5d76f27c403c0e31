package backuptest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/google/uuid"
	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// restoreConcurrency is the count of responses that are restored at a time.
const restoreConcurrency = 12

// ErrRefused marks a failure that a repetition would not change.
var ErrRefused = errors.New("restore is refused")

// Restore describes the restore of a backup whose keys all have OldPrefix.
type Restore struct {
	Backup               Backup
	Storage              *brpb.StorageBackend
	Cipher               *brpb.CipherInfo
	OldPrefix, NewPrefix []byte
	NewTimestamp         uint64
	IsRaw                bool
}

// getSpan returns the keys of response after the rewrite.
func (r *Restore) getSpan(response *brpb.BackupResponse) mvcc.Span {
	span := mvcc.Span{Start: r.NewPrefix, End: kv.PrefixEnd(r.NewPrefix)}
	if suffix, hasPrefix := bytes.CutPrefix(response.StartKey, r.OldPrefix); hasPrefix {
		span.Start = slices.Concat(r.NewPrefix, suffix)
	}
	if suffix, hasPrefix := bytes.CutPrefix(response.EndKey, r.OldPrefix); hasPrefix && len(response.EndKey) > 0 {
		span.End = slices.Concat(r.NewPrefix, suffix)
	}
	return span
}

// SplitForRestore gives each response of a transactional backup a region, and scatters those.
func (c *Client) SplitForRestore(ctx context.Context, restores ...*Restore) error {
	var keys [][]byte
	for _, restore := range restores {
		for _, response := range restore.Backup {
			if span := restore.getSpan(response); len(response.Files) > 0 {
				keys = append(keys, span.Start, span.End)
			}
		}
	}
	keys = slices.CompactFunc(keys, bytes.Equal)
	if _, err := c.SplitRegions(ctx, keys, true, nil); err != nil {
		return err
	}
	// A read waits until each region has a leader.
	_, err := c.GetSnapshot(1).BatchGet(ctx, keys)
	return err
}

// Restore downloads and ingests each response's files in every region that they overlap.
func (c *Client) Restore(ctx context.Context, restore *Restore) error {
	return runConcurrently(ctx, restore.Backup, restoreConcurrency, func(ctx context.Context, response *brpb.BackupResponse) error {
		for rest := restore.getSpan(response); !rest.IsEmpty(); {
			end, err := c.restoreFirstRegion(ctx, restore, response.Files, rest)
			if err == nil {
				rest.Start = end
			} else if errors.Is(err, ErrRefused) || clock.Sleep(ctx, retryDelay) != nil {
				return err
			}
		}
		return nil
	})
}

// VerifyRestore compares the rows at ts with the checksums of a full, transactional backup.
func (c *Client) VerifyRestore(ctx context.Context, restore *Restore, ts uint64) error {
	return runConcurrently(ctx, restore.Backup, restoreConcurrency, func(_ context.Context, response *brpb.BackupResponse) error {
		actual, err := c.ComputeChecksum(restore.getSpan(response), ts, restore.OldPrefix, restore.NewPrefix)
		if expected := (Backup{response}).GetChecksum(); err == nil && actual != expected {
			return fmt.Errorf("the rows of %s have the checksum %+v, expected %+v", response.Files[0].Name, actual, expected)
		}
		return err
	})
}

// NewDownloadRequest returns the request for the keys of file that lie in span after the rewrite.
func (r *Restore) NewDownloadRequest(file *brpb.File, region *metapb.Region, span mvcc.Span) *import_sstpb.DownloadRequest {
	id := uuid.New()
	request := &import_sstpb.DownloadRequest{
		Sst: import_sstpb.SSTMeta{Uuid: id[:], CfName: file.Cf, RegionId: region.Id, RegionEpoch: region.RegionEpoch, Length: file.Size_,
			CipherIv: file.CipherIv, Range: &import_sstpb.Range{Start: span.Start, End: span.End}, EndKeyExclusive: true},
		Name: file.Name, StorageBackend: r.Storage, CipherInfo: r.Cipher, IsRawKv: r.IsRaw,
		RewriteRule: import_sstpb.RewriteRule{OldKeyPrefix: r.OldPrefix, NewKeyPrefix: r.NewPrefix, NewTimestamp: r.NewTimestamp},
	}
	if !r.IsRaw {
		request.RequestType = import_sstpb.DownloadRequestType_Keyspace
	}
	return request
}

// restoreFirstRegion returns the end of the part of span that it has restored.
func (c *Client) restoreFirstRegion(ctx context.Context, restore *Restore, files []*brpb.File, span mvcc.Span) (end []byte, _ error) {
	keyspace, wireKey := mvcc.Transactional, topology.EncodeKey(span.Start)
	if restore.IsRaw {
		keyspace, wireKey = mvcc.Raw, span.Start
	}
	region, err := c.PD.GetRegion(ctx, wireKey)
	if err != nil || region == nil || region.Leader.GetStoreId() == 0 {
		return nil, errors.Join(errors.New("the region has no leader"), err)
	}
	bounds, err := mvcc.NewBounds(region.Meta.StartKey, region.Meta.EndKey)
	if err != nil {
		return nil, err
	}
	span = span.Intersect(bounds.GetSpan(keyspace))
	ingest := &import_sstpb.MultiIngestRequest{Context: &kvrpcpb.Context{RegionId: region.Meta.Id, RegionEpoch: region.Meta.RegionEpoch, Peer: region.Leader}}
	for _, file := range files {
		meta, err := c.Download(ctx, region.Meta, restore.NewDownloadRequest(file, region.Meta, span))
		if err != nil {
			return nil, err
		} else if meta != nil {
			ingest.Ssts = append(ingest.Ssts, meta)
		}
	}
	for len(ingest.Ssts) > 0 {
		response, err := import_sstpb.NewImportSSTClient(c.Connections[ingest.Context.Peer.StoreId]).MultiIngest(ctx, ingest)
		switch refusal := response.GetError(); {
		case refusal == nil:
			return span.End, err
		case refusal.NotLeader.GetLeader() != nil:
			ingest.Context.Peer = refusal.NotLeader.Leader
		case refusal.Size() == (&errorpb.Error{Message: refusal.Message}).Size():
			return nil, fmt.Errorf("%w: %s", ErrRefused, refusal.Message)
		case refusal.ServerIsBusy == nil:
			return nil, errors.New(refusal.Message)
		}
		if err := clock.Sleep(ctx, retryDelay); err != nil {
			return nil, err
		}
	}
	return span.End, nil
}

// Download sends request to all peers of region. It returns the meta to ingest, or nil if no key is selected.
func (c *Client) Download(ctx context.Context, region *metapb.Region, request *import_sstpb.DownloadRequest) (*import_sstpb.SSTMeta, error) {
	var calls errgroup.Group
	responses := make([]*import_sstpb.DownloadResponse, len(region.Peers))
	for index, peer := range region.Peers {
		calls.Go(func() (err error) {
			if responses[index], err = import_sstpb.NewImportSSTClient(c.Connections[peer.StoreId]).Download(ctx, request); responses[index].GetError() != nil {
				return fmt.Errorf("%w: %s", ErrRefused, responses[index].Error.Message)
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	} else if slices.ContainsFunc(responses, func(other *import_sstpb.DownloadResponse) bool { return other.String() != responses[0].String() }) {
		return nil, fmt.Errorf("%w: the peers have answered differently: %v", ErrRefused, responses)
	} else if responses[0].IsEmpty {
		return nil, nil
	}
	meta := request.Sst
	meta.Range = &responses[0].Range
	return &meta, nil
}
