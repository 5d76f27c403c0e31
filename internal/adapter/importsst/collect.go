package importsst

import (
	"context"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/upload"
)

// The ages at which CollectAbandoned removes a file.
const (
	// stagedFileTTL runs from the start of the upload.
	stagedFileTTL = time.Hour
	// staleFileTTL applies if the region's epoch has changed. Until then an ingest gets EpochNotMatch, which tells the client why.
	staleFileTTL = time.Minute
	// ingestedFileTTL is how long a repeated ingest succeeds.
	ingestedFileTTL = 10 * time.Minute
)

// CollectAbandoned removes the staged files that will not be ingested. One adapter of the cluster should call it periodically.
func (s *Service) CollectAbandoned(ctx context.Context) error {
	if !s.config.Regions.Topology().HasFormat3() {
		return nil
	}
	return upload.ScanFiles(ctx, s.config.DB, func(files []*upload.File) error {
		now, err := s.config.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		view, err := s.config.Regions.ReadCurrentTopology(ctx)
		for index := 0; index < len(files) && err == nil; index++ {
			if file := files[index]; s.isAbandoned(file, view, oracle.GetTimeFromTS(now).Sub(oracle.GetTimeFromTS(file.Timestamp))) {
				err = file.Remove(ctx, s.config.DB)
			}
		}
		return err
	})
}

// isAbandoned takes a topology that was read after file.
func (s *Service) isAbandoned(file *upload.File, view *topology.Topology, age time.Duration) bool {
	switch region := view.GetRegion(file.ID.RegionID); {
	case file.State == upload.Published:
		return false
	case file.State == upload.Writing && s.config.Regions.IsIncarnationRevoked(file.Attempt.Incarnation):
		return true
	case region == nil || region.Version != file.ID.Version || region.ConfVersion != file.ID.ConfVersion:
		return age > staleFileTTL
	case file.State == upload.Ingested:
		return age > ingestedFileTTL
	}
	return age > stagedFileTTL
}
