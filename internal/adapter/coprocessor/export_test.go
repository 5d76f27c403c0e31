package coprocessor

import (
	"context"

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
func (s *Service) GetReservedBytes() int64 { return s.resources.reservedBytes.Load() }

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
