package importsst

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/upload"
)

const (
	// maxStagingBytes bounds the frames of all streams that are on their way to the store.
	maxStagingBytes = 64 << 20
	// maxFramesInFlight is the same bound for one stream.
	maxFramesInFlight = 8
	// maxStepBytes keeps a frame's rows, and what they displace, within one store commit.
	maxStepBytes = 512 << 10
	// removalTimeout bounds the removal of a failed upload, which CollectAbandoned would repeat.
	removalTimeout = 10 * time.Second
)

var stagedBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "kvbridge_import_staged_bytes_total", Help: "Keys and values of the files that this adapter has staged for import.",
})

// stager writes the rows of a claimed file to the store.
type stager struct {
	service *Service
	// claim is a copy of file that does not change.
	file, claim *upload.File
	stepBytes   int
	frame       *upload.Frame

	stream context.Context
	// ctx ends with stream, or when one of commits fails.
	ctx     context.Context
	commits *errgroup.Group
}

// claimFile returns nil if another adapter stages file.
func (s *Service) claimFile(ctx context.Context, file *upload.File) (_ *stager, err error) {
	incarnation := s.config.Regions.Engine()
	if incarnation == nil {
		return nil, engine.ErrNotOwner
	}
	file.Attempt, file.StoreID = incarnation.NewAttemptID(), s.config.Regions.StoreID()
	if file.Timestamp, err = s.config.GetTimestamp(ctx); err != nil {
		return nil, err
	}
	isClaimed, err := file.Claim(ctx, s.config.DB, s.config.Regions.IsIncarnationRevoked)
	if errors.Is(err, upload.ErrPublished) {
		return nil, status.Errorf(codes.AlreadyExists, "file %x is being ingested; write with another uuid", file.ID.UUID)
	} else if err != nil || !isClaimed {
		return nil, err
	}
	claim := *file
	st := &stager{service: s, file: file, claim: &claim, stream: ctx, frame: &upload.Frame{}, stepBytes: min(maxStepBytes, s.config.DB.Limits().TransactionBytes/4)}
	st.commits, st.ctx = errgroup.WithContext(ctx)
	st.commits.SetLimit(maxFramesInFlight)
	return st, nil
}

func (s *stager) addRow(row *upload.Row) error {
	if s.frame.AddRow(row); s.frame.GetBytes() < s.stepBytes {
		return nil
	}
	return s.flushFrame()
}

// flushFrame waits only for commits, which end regardless of any client.
func (s *stager) flushFrame() error {
	frame, frameIndex, db := s.frame, s.file.FrameCount, s.service.config.DB
	if frame.GetBytes() == 0 {
		return nil
	}
	s.frame = &upload.Frame{}
	s.file.FrameCount++
	s.file.MaxFrameBytes = max(s.file.MaxFrameBytes, frame.GetBytes())
	return s.startCommits(frame.GetBytes(), func() []mvcc.Step {
		return mvcc.PackSteps(frame.Encode(s.claim.Attempt, frameIndex, db.Limits()), 2*s.stepBytes)
	})
}

// startCommits stages, in the background, the steps that encode makes from byteCount bytes.
func (s *stager) startCommits(byteCount int, encode func() []mvcc.Step) error {
	config, weight := &s.service.config, int64(min(byteCount, maxStagingBytes))
	if s.service.stagingBytes.Acquire(s.ctx, weight) != nil {
		return context.Cause(s.ctx)
	}
	s.commits.Go(func() error {
		defer s.service.stagingBytes.Release(weight)
		for _, step := range encode() {
			if err := config.Commands.RunBulk(s.ctx, step.Size(), func() error { return s.claim.Stage(s.ctx, config.DB, step) }); err != nil {
				return err
			}
		}
		return nil
	})
	return nil
}

// finish takes the result of the stream. It completes the file, or removes it after an error or without isNeeded.
func (s *stager) finish(err error, isNeeded bool) error {
	db := s.service.config.DB
	if err == nil {
		err = s.flushFrame()
	}
	if err = cmp.Or(err, s.commits.Wait()); err == nil && isNeeded {
		if err = s.file.Complete(s.stream, db); err == nil {
			stagedBytes.Add(float64(s.file.RowBytes))
			return nil
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.stream), removalTimeout)
	defer cancel()
	_ = s.claim.Remove(ctx, db) // CollectAbandoned removes what this leaves.
	if errors.Is(err, upload.ErrMissing) {
		return status.Errorf(codes.Aborted, "file %x has expired, or another stream has replaced it", s.file.ID.UUID)
	}
	return err
}
