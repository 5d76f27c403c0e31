package command

import (
	"context"
	"errors"

	"github.com/pingcap/kvproto/pkg/import_sstpb"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// RunBulk is an engine.BulkRunner. While the budget of bulk work is in use, it waits.
func (s *Service) RunBulk(ctx context.Context, byteCount int, run func() error) error {
	return s.runAdmitted(ctx, admission.Command{Class: admission.Bulk, ValueBytes: byteCount}, run)
}

// RunBulkRead is RunBulk for one page of a long scan.
func (s *Service) RunBulkRead(ctx context.Context, byteCount int, read func() error) error {
	return s.runAdmitted(ctx, admission.Command{Class: admission.BulkRead, ValueBytes: byteCount}, read)
}

// runAdmitted calls run with a permit, and waits where a client's command would be refused.
func (s *Service) runAdmitted(ctx context.Context, command admission.Command, run func() error) error {
	for attempt := 0; ; attempt++ {
		permit, err := s.admission.Admit(ctx, command)
		if err == nil {
			defer permit.Release()
			return run()
		} else if _, isBusy := errors.AsType[*txn.RegionError](err); !isBusy {
			return err
		}
		if err := routingBackoff.Sleep(ctx, attempt); err != nil {
			return err
		}
	}
}

// CoverIngest precedes an ingest whose greatest commit timestamp is maxCommitTS.
func (s *Service) CoverIngest(ctx context.Context, owner *engine.Engine, maxCommitTS uint64) error {
	owner.RaiseMaxCommitTS(maxCommitTS)
	return s.coverFutureCommit(ctx, maxCommitTS)
}

// DetectDuplicates passes the responses of ImportSST's DuplicateDetect to send. Each is one read, and an error is the last.
func (s *Service) DetectDuplicates(
	ctx context.Context, request *import_sstpb.DuplicateDetectRequest, send func(*import_sstpb.DuplicateDetectResponse) error,
) error {
	for search := (txn.DuplicateSearch{Key: request.StartKey}); !search.IsFinished; {
		var response *import_sstpb.DuplicateDetectResponse
		start := search
		err := s.read(ctx, readCommand{context: request.Context, class: admission.BulkRead, options: historyReadOptions}, func(reader *txn.Reader) (err error) {
			response, search, err = txn.FindDuplicates(reader, request, start)
			return err
		})
		if refusal, isRefusal := errors.AsType[*txn.RegionError](err); isRefusal {
			return send(&import_sstpb.DuplicateDetectResponse{RegionError: refusal.Wire})
		}
		if err == nil && (len(response.Pairs) > 0 || response.KeyError != nil) {
			err = send(response)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
