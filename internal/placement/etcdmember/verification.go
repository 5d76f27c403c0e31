package etcdmember

import (
	"context"
	"errors"
	"fmt"
)

var errCopyRejected = errors.New("the copy from etcd's leader failed verification")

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
// the manifest's once it is durable and has the keys of both etcd's leader and the
// previous replica. It does nothing if the leader does not answer.
func (m *Member) adoptIfVerified(ctx context.Context, current *server) error {
	hashes := current.seedHashes
	var leaderChecksum keyChecksum
	if hashes == nil {
		response, err := m.requestAdmission(ctx, admissionRequest{Generation: current.generation})
		if err != nil {
			m.config.Logger.Debug("cannot get the checksum of etcd's leader", "error", err)
			return nil
		}
		leaderChecksum = response.Keys
	}
	// etcd applies committed entries while it still writes them to its log. It
	// handles a read that starts after they were applied only after that write.
	if err := current.checkQuorum(ctx, membershipTimeout); err != nil {
		m.config.Logger.Debug("etcd's log is not yet durable", "error", err)
		return nil
	}
	if hashes == nil {
		err := current.runAttached(func() (err error) {
			hashes, err = m.verifyCopy(current, leaderChecksum)
			return err
		})
		if err != nil {
			return err
		}
	}
	if err := current.syncDatabase(); err != nil {
		return err
	}
	if err := m.disk.adoptReplica(current.directory, current.generation, hashes.checksum); err != nil {
		return err
	}
	current.scrubber, current.seedHashes = startScrubber(current, hashes, m.config.Logger), nil
	close(current.caughtUp)
	return nil
}

func (m *Member) verifyCopy(learner *server, leaderChecksum keyChecksum) (*keyHashes, error) {
	previousChecksum := m.disk.getRequiredChecksum()
	if m.disk.corruption == nil && learner.generation == m.disk.manifest.Generation {
		// No seed has read the later revisions from a disk, so leaderChecksum covers them.
		previousChecksum = m.disk.manifest.Keys
	}
	scan, err := learner.scanSnapshot(leaderChecksum.Revision, previousChecksum.Revision)
	if err == nil {
		err = classifyReadError(scan.compareChecksum(leaderChecksum))
	}
	if errors.Is(err, errCorrupt) {
		return nil, fmt.Errorf("%w: %w", errCopyRejected, err)
	} else if err != nil {
		return nil, err
	}
	if err := scan.compareChecksum(previousChecksum); err != nil {
		return nil, fmt.Errorf("the running etcd lacks data of the replica in --data-dir %s (%w); to keep that replica, stop all members "+
			"and empty the others' directories; to discard it, empty this one", m.config.DataDirectory, err)
	}
	return scan.hashes, nil
}

// saveKeyChecksum records the current checksum in the manifest. current must be
// serving, so that every later generation contains the checksum's revision.
func (m *Member) saveKeyChecksum(current *server) {
	next := m.disk.manifest
	if next.Keys, next.IsSeeding = *current.scrubber.checksum.Load(), false; next == m.disk.manifest {
		return
	}
	err := current.syncDatabase()
	if err == nil {
		err = m.disk.saveManifest(next)
	}
	if err != nil {
		m.config.Logger.Debug("cannot save the checksum of etcd's keys; the previous one stays valid", "error", err)
	}
}
