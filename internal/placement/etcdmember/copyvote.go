package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// maintenanceTimeout bounds one call of another member's Maintenance service, a transfer of its database included.
const maintenanceTimeout = 30 * time.Second

// voteOnCopy is called if the learner's copy contradicts the previous replica, whose checksums are keys and history.
// It returns errCorrupt if a voter's database agrees with that replica. A leader of an earlier release
// cannot detect its own corruption, so that voter is made the leader, which supplies the next copy.
func (m *Member) voteOnCopy(ctx context.Context, learner *server, keys keyChecksum, history historyChecksum) error {
	for _, voter := range learner.etcd.Cluster().Members() {
		if voter.IsLearner {
			continue
		}
		scan, err := learner.scanTemporaryCopy(func(file io.Writer) error { return m.downloadDatabase(ctx, voter.Name, file) },
			listRevisions(keys, history)...)
		if err != nil {
			m.config.Logger.Warn("cannot compare etcd's database with another member's", "member_name", voter.Name, "error", err)
		} else if scan.matchesChecksums(keys, history) {
			cause := fmt.Errorf("%w: the copy from etcd's leader contradicts the previous replica and member %q", errCorrupt, voter.Name)
			return errors.Join(cause, m.moveLeader(ctx, learner, voter))
		}
	}
	return ctx.Err()
}

func (m *Member) downloadDatabase(ctx context.Context, memberName string, file io.Writer) error {
	return m.callMaintenance(ctx, memberName, func(ctx context.Context, client clientv3.Maintenance) error {
		response, err := client.SnapshotWithVersion(ctx)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, response.Snapshot)
		return errors.Join(err, response.Snapshot.Close())
	})
}

func (m *Member) moveLeader(ctx context.Context, learner *server, successor *membership.Member) error {
	leader := learner.etcd.Cluster().Member(learner.etcd.Leader())
	if leader == nil || leader.ID == successor.ID {
		return nil
	}
	m.config.Logger.Error("etcd's leader has a corrupt database; check its disk", "leader_name", leader.Name, "successor_name", successor.Name)
	return m.callMaintenance(ctx, leader.Name, func(ctx context.Context, client clientv3.Maintenance) error {
		_, err := client.MoveLeader(ctx, uint64(successor.ID))
		return err
	})
}

func (m *Member) callMaintenance(ctx context.Context, memberName string, call func(context.Context, clientv3.Maintenance) error) error {
	connection, err := m.config.Security.DialGRPC(TrimScheme(m.memberList.Load().Entries[memberName].ClientURL))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	client := clientv3.NewCtxClient(ctx, clientv3.WithZapLogger(m.etcdLogger))
	err = call(ctx, clientv3.NewMaintenanceFromMaintenanceClient(etcdserverpb.NewMaintenanceClient(connection), client))
	return errors.Join(err, connection.Close())
}
