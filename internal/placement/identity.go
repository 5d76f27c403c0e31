package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/placement/witness"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	majorityPollInterval  = 10 * time.Millisecond
	majorityProbeInterval = 2 * time.Second

	storeAdvice = "set --key-prefix and --log-addresses or --fdb-cluster-file as on the cluster's other nodes"
)

// ErrStoreIsCopy means that the cluster whose data the store holds runs on another store.
var ErrStoreIsCopy = errors.New("the cluster of this data runs on another store")

// ResetIdentity gives restored data a new cluster ID, which it returns, and
// removes the members of the cluster that wrote it. No member may use db.
func ResetIdentity(ctx context.Context, db kv.DB) (uint64, error) {
	identity := coordinator.NewIdentity()
	return identity.ClusterID, record.Transact(ctx, db, func(transaction *kv.Transaction) error {
		etcdmember.ClearMembership(transaction)
		if err := witness.DetachStore(ctx, transaction); err != nil {
			return err
		}
		if err := coordinator.SetIdentity(transaction, identity); err != nil {
			return err
		}
		return election.ReleaseLease(ctx, transaction)
	})
}

// ExpectedCluster is the cluster that a member belongs to according to a source
// other than the store. The zero value accepts any store.
type ExpectedCluster struct {
	id     uint64
	source string
}

// FindExpectedCluster reads config.DataDirectory or, if that is new, asks the
// members at config.InitialPeerAddresses.
func FindExpectedCluster(ctx context.Context, config Config) (ExpectedCluster, error) {
	clusterID, err := etcdmember.ReadDirectoryClusterID(config.DataDirectory)
	if err != nil || clusterID != 0 {
		return ExpectedCluster{id: clusterID, source: "--data-dir " + config.DataDirectory}, err
	}
	return probeInitialPeers(ctx, config), nil
}

// Check returns an error unless the store holds the expected cluster. A
// storeClusterID of 0 stands for a store that holds none.
func (e ExpectedCluster) Check(storeClusterID uint64) error {
	if e.id == 0 || e.id == storeClusterID {
		return nil
	}
	if storeClusterID == 0 {
		return fmt.Errorf("%s belongs to cluster %d, but the store holds no cluster: %s", e.source, e.id, storeAdvice)
	}
	return fmt.Errorf("%s belongs to cluster %d, but the store holds cluster %d: %s; "+
		"after `kvbridge identity reset`, start every member with an empty --data-dir", e.source, e.id, storeClusterID, storeAdvice)
}

// checkStore refuses, without writing, a store that holds another cluster than
// the expected one, an older state of it, or a copy of it.
func checkStore(ctx context.Context, config Config) error {
	clusterID, err := coordinator.ReadClusterID(ctx, config.DB)
	if err != nil {
		return err
	}
	if err := config.ExpectedCluster.Check(clusterID); err != nil {
		return err
	}
	saved, err := loadWatermark(config.DataDirectory)
	if err != nil {
		return err
	}
	if err := saved.checkStore(ctx, config.DB, clusterID); err != nil {
		return fmt.Errorf("--data-dir %s: %w", config.DataDirectory, err)
	}
	peers, err := etcdmember.ReadPeers(ctx, config.DB)
	if err != nil {
		return err
	}
	// Members that restart together would wait for each other's probes to time out.
	isRestart := saved.ClusterID == clusterID && slices.ContainsFunc(peers, func(peer etcdmember.Peer) bool {
		return peer.Name == config.Name && etcdmember.TrimScheme(peer.ClientURL) == config.AdvertiseAddress
	})
	if isRestart {
		return nil
	}
	if err := CheckNotCopy(ctx, config.DB, config.Security, clusterID, listOtherClientAddresses(config, peers)); err != nil {
		return err
	}
	return checkReplacement(ctx, config, clusterID)
}

func listOtherClientAddresses(config Config, peers []etcdmember.Peer) (addresses []string) {
	for _, peer := range peers {
		if address := etcdmember.TrimScheme(peer.ClientURL); address != config.AdvertiseAddress {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// CheckNotCopy returns ErrStoreIsCopy if the leader of clusterID answers at one of
// the client addresses with a timestamp above db's bound, which a leader of db
// would have raised first. It detects the copies that the store's binding does
// not: those of data of format 1, and disk snapshots at the same store addresses.
func CheckNotCopy(ctx context.Context, db kv.DB, security transport.Security, clusterID uint64, addresses []string) error {
	physical, address := probeTimestamp(ctx, security, addresses, clusterID)
	progress, err := election.ReadProgress(ctx, db)
	if err == nil && physical > progress.Bound {
		err = fmt.Errorf("%w: the leader of cluster %d at %s is %d ms past this store's timestamp bound",
			ErrStoreIsCopy, clusterID, address, physical-progress.Bound)
	}
	return err
}

// waitForMajority returns once most members have registered in this store, so
// that one member with the wrong store never leads a cluster of its own.
func waitForMajority(ctx context.Context, config Config, member *coordinator.Coordinator) error {
	for probeTime := time.Now(); 2*len(member.Etcd.ListPeers(ctx)) <= len(config.MemberNames); {
		if time.Since(probeTime) >= majorityProbeInterval {
			if err := probeInitialPeers(ctx, config).Check(member.ClusterID); err != nil {
				return err
			}
			probeTime = time.Now()
			config.Logger.Warn("a new cluster waits until most members have started with this store and --key-prefix", "members", config.MemberNames)
		}
		if err := clock.Sleep(ctx, majorityPollInterval); err != nil {
			return err
		}
	}
	return nil
}
