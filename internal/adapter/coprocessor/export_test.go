package coprocessor

import (
	"context"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
)

// NewServiceOnSnapshots returns a Service that reads from open instead of a region.
func NewServiceOnSnapshots(memoryBytes int64, open func(request *kvrpcpb.Context, ts uint64) (scan.Snapshot, error)) *Service {
	service := NewService(Config{MemoryBytes: memoryBytes})
	service.readSnapshot = func(_ context.Context, t task, read func(scan.Snapshot) error) error {
		snapshot, err := open(t.context, t.query.startTS)
		if err != nil {
			return err
		}
		return read(snapshot)
	}
	return service
}

// GetReservedBytes returns the memory of the running requests.
func (s *Service) GetReservedBytes() int64 { return s.resources.account.GetUsed() }

// RepeatSuccessfulReads makes service discard each successful read once, as the read path does after a concurrent range deletion.
func RepeatSuccessfulReads(service *Service) {
	readOnce := service.readSnapshot
	service.readSnapshot = func(ctx context.Context, t task, read func(scan.Snapshot) error) error {
		if err := readOnce(ctx, t, read); err != nil {
			return err
		}
		return readOnce(ctx, t, read)
	}
}

// MaxPausedTasks exports maxPausedTasks.
const MaxPausedTasks = maxPausedTasks

// OccupySlots takes all longTaskSlots until the returned function is called.
func (s *Service) OccupySlots() (release func()) {
	s.resources.longTaskSlots = make(chan struct{}, 1)
	s.resources.longTaskSlots <- struct{}{}
	return func() { <-s.resources.longTaskSlots }
}

// CountOpenReads returns a counter of the reads in progress.
func (s *Service) CountOpenReads() *atomic.Int64 {
	readSnapshot, openCount := s.readSnapshot, new(atomic.Int64)
	s.readSnapshot = func(ctx context.Context, t task, read func(scan.Snapshot) error) error {
		openCount.Add(1)
		defer openCount.Add(-1)
		return readSnapshot(ctx, t, read)
	}
	return openCount
}
