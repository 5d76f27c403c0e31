package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// stateKey is in the target's etcd, so the migration adds no key to the data.
	stateKey     = "/kvbridge/migration"
	stateVersion = 1
)

// errStateUnchanged makes updateState leave the stored state as it is.
var errStateUnchanged = errors.New("the migration state needs no change")

// SyncPoint says that the target at TargetTS has the content of the source at SourceTS.
type SyncPoint struct {
	SourceTS uint64 `json:"source_ts"`
	TargetTS uint64 `json:"target_ts"`
}

// String returns the timestamps as key=value pairs.
func (p SyncPoint) String() string {
	return fmt.Sprintf("source_ts=%d target_ts=%d", p.SourceTS, p.TargetTS)
}

func (p SyncPoint) swapSides() SyncPoint {
	return SyncPoint{SourceTS: p.TargetTS, TargetTS: p.SourceTS}
}

// state is the progress of the migration into one cluster. The zero value means none.
type state struct {
	Version  int    `json:"version"`
	SourceID uint64 `json:"source_id"`
	TargetID uint64 `json:"target_id"`
	// Generation grows with each change of direction. Of two clusters that name each
	// other as the source, the one with the greater Generation is the current target.
	Generation int `json:"generation"`
	// SyncPoint has a TargetTS of 0 while the snapshot at SourceTS is being copied.
	SyncPoint SyncPoint `json:"sync_point"`
	// Copied holds the completed parts of that snapshot.
	Copied spanSet `json:"copied,omitempty"`
	// IngestTS is the commit timestamp of every row that is ingested for that snapshot.
	IngestTS uint64 `json:"ingest_ts,omitempty"`
	// Assignments is keyed by the IDs of the processes that copy that snapshot.
	Assignments map[string]assignment `json:"assignments,omitempty"`
	// Unfenced holds the spans of revoked assignments, in which an ingest may still arrive.
	Unfenced spanSet `json:"unfenced,omitempty"`
	// IsRepair means that the target was not empty when that snapshot was taken.
	IsRepair bool `json:"is_repair,omitempty"`
	// HasLaterWrites means that the migration may have written after SyncPoint.TargetTS.
	// Otherwise any later commit on the target is another client's.
	HasLaterWrites bool `json:"has_later_writes,omitempty"`
	// HasUncheckedWrites means that a writer took over while HasLaterWrites was set,
	// so other clients' commits on the target may precede SyncPoint.TargetTS.
	HasUncheckedWrites bool `json:"has_unchecked_writes,omitempty"`
	// Compared lets a cut-over reuse the comparisons that ran beside follow.
	Compared compareRecord `json:"compared,omitzero"`
	// MinCompared holds the oldest snapshots whose comparison counts. They follow the last difference and repair.
	MinCompared SyncPoint `json:"min_compared,omitzero"`
	// TargetCheckedTS is the timestamp of the target up to which follow has checked other clients' writes.
	TargetCheckedTS uint64 `json:"target_checked_ts,omitempty"`
	// CutOverTS is a timestamp of the source at which, according to a cut-over, its front ends had stopped.
	CutOverTS uint64 `json:"cut_over_ts,omitempty"`
	// IsCutOver means that the target now belongs to the application.
	IsCutOver bool `json:"is_cut_over,omitempty"`
	// Deferred is set from a cut-over without a comparison until its snapshots have been found equal.
	Deferred *deferredComparison `json:"deferred,omitempty"`
	// IsResumable means that a repeated cut-over has failed, so this direction may continue if the target is unchanged.
	IsResumable bool `json:"is_resumable,omitempty"`
	// IsReversed means that the opposite direction has started. It excludes IsResumable,
	// so that one etcd decides between the two directions.
	IsReversed bool `json:"is_reversed,omitempty"`
	// LastChangeTS is the newest commit, range deletion or ingest that the source's change feed has reported.
	LastChangeTS uint64 `json:"last_change_ts,omitempty"`
	// WriterID names the only process that may write to the target, apart from those in Assignments.
	WriterID string `json:"writer_id,omitempty"`
	// HeartbeatTS is a recent timestamp of the target while follow runs.
	HeartbeatTS uint64 `json:"heartbeat_ts,omitempty"`
}

func (s *state) hasSyncPoint() bool {
	return s.SyncPoint.TargetTS != 0
}

func decodeState(encoded []byte) (decoded state, _ error) {
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return state{}, err
	}
	if decoded.Version != stateVersion {
		return state{}, fmt.Errorf("version is %d, this release supports %d", decoded.Version, stateVersion)
	}
	sets := []spanSet{decoded.Copied, decoded.Compared.Spans, decoded.Unfenced}
	for _, assigned := range decoded.Assignments {
		sets = append(sets, assigned.Spans)
	}
	if decoded.Deferred != nil {
		sets = append(sets, decoded.Deferred.Passed)
	}
	if slices.ContainsFunc(sets, func(set spanSet) bool { return !set.isValid() }) {
		return state{}, errors.New("the copied, assigned or compared ranges are empty, unordered or overlapping")
	}
	return decoded, nil
}

func (c *cluster) fetchState(ctx context.Context, etcd clientv3.KV) (_ state, revision int64, _ error) {
	response, err := etcd.Get(ctx, stateKey)
	if err != nil || len(response.Kvs) == 0 {
		return state{}, 0, err
	}
	stored, err := decodeState(response.Kvs[0].Value)
	if err != nil {
		return state{}, 0, permanentError{fmt.Errorf("etcd key %s of --%s: %w", stateKey, c.flagName, err)}
	}
	if stored.TargetID != c.id {
		// etcd has outlived the data that the state describes.
		stored = state{}
	}
	return stored, response.Kvs[0].ModRevision, nil
}

func (c *cluster) readState(ctx context.Context) (current state, err error) {
	err = c.callEtcd(ctx, "read the migration state", func(ctx context.Context, etcd clientv3.KV) (err error) {
		current, _, err = c.fetchState(ctx, etcd)
		return err
	})
	return current, err
}

// updateState applies change atomically. After an unknown outcome, change can
// be called on its own result.
func (c *cluster) updateState(ctx context.Context, change func(*state) error) error {
	return c.callEtcd(ctx, "store the migration state", func(ctx context.Context, etcd clientv3.KV) error {
		for {
			current, revision, err := c.fetchState(ctx, etcd)
			if err != nil {
				return err
			}
			if err := change(&current); errors.Is(err, errStateUnchanged) {
				return nil
			} else if err != nil {
				return permanentError{err}
			}
			encoded, err := json.Marshal(current)
			if err != nil {
				return err
			}
			response, err := etcd.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(stateKey), "=", revision)).
				Then(clientv3.OpPut(stateKey, string(encoded))).Commit()
			if err != nil || response.Succeeded {
				return err
			}
		}
	})
}

// deleteState deletes the state if it describes a migration from sourceID.
func (c *cluster) deleteState(ctx context.Context, sourceID uint64) error {
	if err := c.stopSnapshotCopy(ctx, sourceID); err != nil {
		return err
	}
	return c.callEtcd(ctx, "delete the migration state", func(ctx context.Context, etcd clientv3.KV) error {
		current, _, err := c.fetchState(ctx, etcd)
		if err == nil && current.SourceID == sourceID {
			_, err = etcd.Delete(ctx, stateKey)
		}
		return err
	})
}
