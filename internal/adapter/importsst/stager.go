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
	// maxStagingBytes bounds the parts of all streams that are on their way to the store.
	maxStagingBytes = 64 << 20
	// maxPartsInFlight is the same bound for one stream.
	maxPartsInFlight = 8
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
	*upload.Writer
	stepBytes int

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
	options := incarnation.GetUploadOptions()
	file.Attempt, file.StoreID = upload.AttemptID(options.Format.NewChunkID()), s.config.Regions.StoreID()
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
	st := &stager{service: s, file: file, claim: &claim, stream: ctx, stepBytes: 3 * options.PartBytes / 2}
	st.Writer = file.NewWriter(options, st.stagePart)
	st.commits, st.ctx = errgroup.WithContext(ctx)
	st.commits.SetLimit(maxPartsInFlight)
	return st, nil
}

// stagePart waits only for commits, which end regardless of any client.
func (s *stager) stagePart(part upload.Part) error {
	config, weight := &s.service.config, int64(min(part.Bytes, maxStagingBytes))
	if s.service.stagingBytes.Acquire(s.ctx, weight) != nil {
		return context.Cause(s.ctx)
	}
	commit := func() error {
		defer s.service.stagingBytes.Release(nil, weight)
		for _, step := range mvcc.PackSteps(part.Encode(), s.stepBytes) {
			if err := config.Commands.RunBulk(s.ctx, step.Size(), func() error { return s.claim.Stage(s.ctx, config.DB, step) }); err != nil {
				return err
			}
		}
		return nil
	}
	if part.IsBarrier {
		return commit()
	}
	s.commits.Go(commit)
	return nil
}

// finish takes the result of the stream. It completes the file, or removes it after an error or without isNeeded.
func (s *stager) finish(err error, isNeeded bool) error {
	db := s.service.config.DB
	if err == nil {
		err = s.Flush()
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
