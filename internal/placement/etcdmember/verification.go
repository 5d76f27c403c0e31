package etcdmember

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
		keys, err = m.verifyCopy(ctx, current)
		return err
	})
	if err == nil {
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

// verifySeed sets seed.corruption if most members had other records at their last revisions,
// all of which the seed has now applied. It detects damage to a database without checksums.
// For the records after a member's last revision, the seed's log votes in place of that member.
func (m *Member) verifySeed(seed *server) error {
	var entries []memberEntry
	var revisions []int64
	for name, entry := range m.memberList.Load().Entries {
		if name != m.config.Name && entry.Position.Generation == m.disk.manifest.Generation &&
			(entry.Keys != m.disk.manifest.Keys || m.disk.scan != nil && entry.History != m.disk.scan.getHistoryChecksum()) {
			entries, revisions = append(entries, entry), append(revisions, listRevisions(entry.Keys, entry.History)...)
		}
	}
	if 2*len(entries) <= len(m.config.MemberNames) {
		return nil
	}
	scan, err := seed.scanSnapshot(revisions...)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry memberEntry) bool {
		return scan.matchesChecksums(entry.Keys, entry.History) && !m.disk.logComparison.contradictsEntry(entry)
	})
	if 2*len(entries) > len(m.config.MemberNames) {
		seed.corruption.setCause(errors.New("most members have other keys or leases at their last revisions, or the log has other later keys"))
		return seed.corruption.getError()
	}
	return nil
}

// verifyCopy returns the checksum of a new replica that is intact and has the keys of the previous one.
func (m *Member) verifyCopy(ctx context.Context, learner *server) (keyChecksum, error) {
	previousChecksum := m.disk.getRequiredChecksum()
	if m.disk.corruption == nil && m.disk.scan != nil && !m.disk.scan.hasChecksums && learner.generation == m.disk.manifest.Generation {
		// The previous replica's later revisions are unverified, and no seed has read them from a disk.
		previousChecksum = m.disk.manifest.Keys
	}
	history := m.disk.getHistoryChecksum()
	scan, err := learner.scanSnapshot(listRevisions(previousChecksum, history)...)
	// In a later generation, all other databases are copies of the seed's.
	if err == nil && learner.generation == m.disk.manifest.Generation && !scan.matchesChecksums(previousChecksum, history) {
		err = m.voteOnCopy(ctx, learner, previousChecksum, history)
	}
	if err != nil {
		return keyChecksum{}, err
	}
	if err := scan.compareChecksum(previousChecksum); err != nil {
		return keyChecksum{}, fmt.Errorf("the running etcd lacks data of the replica in --data-dir %s (%w); to keep that replica, stop all members "+
			"and empty the others' directories; to discard it, empty this one", m.config.DataDirectory, err)
	}
	return scan.hashes.checksum, nil
}
