package placement

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/parvane/kvbridge/internal/base/datadir"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	watermarkFileName = "watermark.json"
	watermarkInterval = time.Second
)

// watermark is a state that the store has reached. It is kept in the data
// directory, whose format version covers it, so that a member notices a restore
// that took place while all nodes were stopped.
type watermark struct {
	ClusterID     uint64 `json:"cluster_id"`
	LeaseSequence uint64 `json:"lease_sequence"`
	// StoredSequence is the last LeaseSequence that the member has committed to its cell. Other
	// members raise the lease's sequence number in a restored store, but never write that cell.
	StoredSequence uint64 `json:"stored_sequence,omitempty"`
	// MemberName selects that cell. It differs from Config.Name if the directory is another member's.
	MemberName string `json:"member_name,omitempty"`
}

func (w watermark) getCell() record.Cell[uint64] {
	return record.Cell[uint64](fmt.Sprintf("watermark/%d/%s", w.ClusterID, w.MemberName))
}

// storeSequence keeps w.StoredSequence if the commit fails.
func (w *watermark) storeSequence(ctx context.Context, db kv.DB) {
	ctx, cancel := context.WithTimeout(ctx, watermarkInterval)
	defer cancel()
	if _, err := w.getCell().Update(ctx, db, func(sequence *uint64) error {
		*sequence = max(*sequence, w.LeaseSequence)
		return nil
	}); err == nil {
		w.StoredSequence = w.LeaseSequence
	}
}

// loadWatermark returns the zero value if directory has none.
func loadWatermark(directory string) (saved watermark, err error) {
	path := filepath.Join(directory, watermarkFileName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	} else if err != nil {
		return saved, err
	}
	if err := json.Unmarshal(encoded, &saved); err != nil {
		return saved, fmt.Errorf("%s is corrupt: %w", path, err)
	}
	return saved, nil
}

func (w watermark) save(directory string) error {
	encoded, err := json.Marshal(w)
	if err != nil {
		return err
	}
	return datadir.WriteFileAtomically(filepath.Join(directory, watermarkFileName), encoded)
}

func (w watermark) checkStore(ctx context.Context, db kv.DB, clusterID uint64) error {
	progress, err := election.ReadProgress(ctx, db)
	if err != nil || w.ClusterID != clusterID {
		return err
	} else if progress.Sequence < w.LeaseSequence {
		return election.NewRollbackError(progress.Sequence, w.LeaseSequence)
	} else if w.MemberName == "" {
		return nil
	}
	storedSequence, err := w.getCell().Load(ctx, db)
	if err == nil && storedSequence < w.StoredSequence {
		err = election.NewRollbackError(storedSequence, w.StoredSequence)
	}
	return err
}

// runWatermarkUpdates saves the watermark every watermarkInterval, and when ctx ends.
func runWatermarkUpdates(ctx context.Context, directory string, member *coordinator.Coordinator) {
	var savedSequence uint64
	next := watermark{ClusterID: member.ClusterID, MemberName: member.Name}
	if saved, err := loadWatermark(directory); err == nil && saved.ClusterID == member.ClusterID && saved.MemberName == member.Name {
		next = saved
	}
	wasFailing := false
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(watermarkInterval):
		}
		sequence := member.Elector.GetLeaseSequence()
		if sequence <= savedSequence {
			continue
		}
		next.LeaseSequence = sequence
		next.storeSequence(ctx, member.DB)
		err := next.save(directory)
		if err != nil && !wasFailing {
			member.Logger.Warn("cannot save the store's watermark", "error", err)
		}
		savedSequence, wasFailing = sequence, err != nil
	}
}
