package placement

import (
	"context"
	"fmt"

	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/placement/witness"
)

// startWitness returns nil if the cluster's size allows no witnesses. The data directory must be locked.
func startWitness(ctx context.Context, config Config, clusterID uint64) (*witness.Witness, error) {
	if count := len(config.MemberNames); count < witnessproto.MinMemberCount || count > witnessproto.MaxMemberCount {
		return nil, nil
	}
	file, err := witness.OpenFile(config.DataDirectory)
	if err != nil {
		return nil, fmt.Errorf("open the witness's log: %w", err)
	}
	return witness.Start(ctx, witness.Config{
		DB: config.DB, ClusterID: clusterID, Name: config.Name, MemberNames: config.MemberNames, Address: config.AdvertiseAddress, File: file})
}
