package etcdmember

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/parvane/kvbridge/internal/base/clock"
)

var (
	errUnverified           = errors.New("the newest etcd replica has no checksums, and no other replica confirms it")
	errChecksumsUnpublished = errors.New("members have not yet published the checksums of their replicas")
)

// verifyDisk returns the position that the stopped member may publish. A corrupt
// database or manifest has none, and is replaced at the next join.
func (m *Member) verifyDisk() (logPosition, error) {
	position, err := m.disk.verifyReplica()
	if err == nil && m.disk.corruption != nil {
		m.config.Logger.Error("this member serves no etcd until it has copied the data from the other members; check its disk",
			"data_dir", m.config.DataDirectory, "error", m.disk.corruption)
	}
	return position, err
}

// withdrawReplica publishes that the replica is corrupt. It always returns an error, so
// that the caller reads the member list again.
func (m *Member) withdrawReplica(ctx context.Context) error {
	cause := errors.New("most members have other keys at the replica's last revision")
	m.disk.corruption = fmt.Errorf("%w: %w", errCorrupt, cause)
	return errors.Join(cause, m.stopAndPublish(ctx, false))
}

// checkManifestGeneration detects a corrupt generation in a manifest of an
// earlier release, which has no checksum.
func (m *Member) checkManifestGeneration(ctx context.Context) error {
	if m.disk.manifest.Checksum != 0 {
		return nil
	}
	members, err := memberListCell.Load(ctx, m.config.DB)
	if err != nil {
		return err
	}
	maxGeneration := members.Generation
	// verifyDisk reports an unreadable log.
	actual, _ := m.disk.readPosition()
	if entry := members.Entries[m.config.Name]; !entry.IsRunning && entry.Position.Term == actual.Term && entry.Position.Index == actual.Index {
		maxGeneration = entry.Position.Generation
	}
	if actual.Generation > maxGeneration {
		m.disk.corruption = fmt.Errorf("%w: %s has generation %d, but the store records %d", errCorrupt, manifestFileName, actual.Generation, maxGeneration)
	}
	return nil
}

// adoptIfVerified makes the replica of current, which has passed a quorum check,
// the manifest's once it is durable and verified. It does nothing without a quorum.
func (m *Member) adoptIfVerified(ctx context.Context, current *server) error {
	// etcd applies committed entries while it still writes them to its log. It
	// handles a read that starts after they were applied only after that write.
	if err := current.checkQuorum(ctx, membershipTimeout); err != nil {
		m.config.Logger.Debug("etcd's log is not yet durable", "error", err)
		return nil
	}
	var keys keyChecksum
	err := current.runAttached(func() (err error) {
		if current.directory == m.disk.getReplicaDirectory() {
			return m.verifySeed(current)
		}
		keys, err = m.verifyCopy(current)
		return err
	})
	if errors.Is(err, errChecksumsUnpublished) {
		m.confirmationLog.Do(func() { m.config.Logger.Warn("etcd waits for the other members to start", "reason", err) })
		return clock.Sleep(ctx, monitorInterval)
	} else if err == nil {
		err = current.syncDatabase()
	}
	if err := cmp.Or(current.corruption.getError(), err); err != nil {
		return err
	}
	if err := m.disk.adoptReplica(current.directory, current.generation, keys); err != nil {
		return err
	}
	current.scrubber = startScrubber(current, m.config.Logger)
	close(current.caughtUp)
	return nil
}

// verifySeed compares the seed, which has applied its whole log, with the checksums that the other members
// published for their last revisions. It sets seed.corruption if most members contradict it. A seed without
// checksums also needs one member to confirm it, because two replicas that differ prove damage to one of them.
func (m *Member) verifySeed(seed *server) error {
	others := maps.Clone(m.memberList.Load().Entries)
	delete(others, m.config.Name)
	// A cluster of one member never had a second replica.
	needsConfirmation := m.disk.manifest.IsUnverified && len(others) > 0
	var revisions []int64
	differingCount := 0
	for _, entry := range others {
		revisions = append(revisions, entry.Keys.Revision, entry.History.CompactedRevision, entry.History.Revision)
		if entry.Keys != m.disk.manifest.Keys || m.disk.scan != nil && entry.History != m.disk.scan.getHistoryChecksum() {
			differingCount++
		}
	}
	if !needsConfirmation && 2*differingCount <= len(m.config.MemberNames) {
		return nil
	}
	scan, err := seed.scanSnapshot(revisions...)
	if err != nil {
		return err
	}
	namesByVerdict := map[verdict][]string{}
	for _, name := range slices.Sorted(maps.Keys(others)) {
		result := m.disk.compareReplica(scan, others[name])
		namesByVerdict[result] = append(namesByVerdict[result], name)
	}
	if 2*len(namesByVerdict[verdictContradicts]) > len(m.config.MemberNames) {
		seed.corruption.setCause(errors.New("most members have other keys or leases at their last revisions, or the log has other later keys"))
		return seed.corruption.getError()
	}
	if !needsConfirmation || len(namesByVerdict[verdictConfirms]) > 0 {
		return nil
	}
	err = fmt.Errorf("%w: member %q has it in --data-dir %s; members with a different replica: %q; with none or too old a replica: %q",
		errUnverified, m.config.Name, m.config.DataDirectory, namesByVerdict[verdictContradicts], namesByVerdict[verdictInconclusive])
	if m.config.AcceptsUnverifiedReplica {
		m.config.Logger.Warn("--accept-unverified-replica is set", "reason", err)
		return nil
	}
	if names := namesByVerdict[verdictUnpublished]; len(names) > 0 {
		return fmt.Errorf("%w; %w: %q", err, errChecksumsUnpublished, names)
	}
	return fmt.Errorf("%w; to use this replica, start the member once with --accept-unverified-replica; "+
		"to use another member's, move this directory away", err)
}

// verdict is what another member's replica shows about the seed's.
type verdict int

const (
	verdictInconclusive verdict = iota
	verdictConfirms
	verdictContradicts
	// verdictUnpublished means that the member has a replica, and last ran a release without checksums.
	verdictUnpublished
)

// compareReplica compares seed, the scan of this disk's running replica, with another member's checksums.
// The seed's log, which has CRCs, takes that member's place for the records after its last revision.
func (d *disk) compareReplica(seed *databaseScan, other memberEntry) verdict {
	if other.Position != (logPosition{}) && other.Keys == (keyChecksum{}) {
		return verdictUnpublished
	}
	if seed.compareChecksum(other.Keys) != nil || seed.contradictsHistory(other.History) || d.logComparison.contradictsEntry(other) {
		if other.Position.Generation == d.manifest.Generation {
			return verdictContradicts
		}
		return verdictInconclusive
	}
	if other.History.Revision >= max(1, d.logComparison.unloggedRevision) && other.History.CompactedRevision >= seed.compactedRevision {
		return verdictConfirms
	}
	return verdictInconclusive
}

// verifyCopy returns the checksum of a new replica that is intact and has the keys of the previous one.
func (m *Member) verifyCopy(learner *server) (keyChecksum, error) {
	previousChecksum := m.disk.getRequiredChecksum()
	scan, err := learner.scanSnapshot(previousChecksum.Revision)
	if err != nil {
		return keyChecksum{}, err
	}
	if err := scan.compareChecksum(previousChecksum); err != nil {
		return keyChecksum{}, fmt.Errorf("the running etcd lacks data of the replica in --data-dir %s (%w); to keep that replica, stop all members "+
			"and empty the others' directories; to discard it, empty this one", m.config.DataDirectory, err)
	}
	return scan.hashes.checksum, nil
}
