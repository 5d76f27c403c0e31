package etcdmember

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	etcddatadir "go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/parvane/kvbridge/internal/base/datadir"
)

const (
	directoryFormat  = 1
	manifestFileName = "placement.json"
	replicaPattern   = "etcd-*"
	// maxUnloggedEntryCount bounds the entries that etcd can have applied, but not yet logged, at a crash.
	maxUnloggedEntryCount = 1 << 16
)

// manifest identifies a data directory and its usable etcd replica.
type manifest struct {
	// Checksum covers the other fields. It and Keys are absent in the directories of c28cc45 and 4bdd5e7.
	Checksum uint32 `json:"checksum,omitempty"`
	// Keys is at a revision that Replica's database has synced.
	Keys keyChecksum `json:"keys,omitzero"`
	// IsSeeding is set from a seed's start until it serves. Revisions after Keys may then be on no other disk.
	IsSeeding bool `json:"is_seeding,omitempty"`
	// IsUnverified is set from the start of a seed without checksums, at which etcd's database gets
	// checksums of whatever it holds, until verifySeed accepts that content.
	IsUnverified bool `json:"is_unverified,omitempty"`

	ClusterID uint64 `json:"cluster_id"`
	Name      string `json:"name"`
	// Replica is the subdirectory that last caught up with Generation; "" if none.
	Replica    string `json:"replica"`
	Generation uint64 `json:"generation"`
}

func (m manifest) computeChecksum() uint32 {
	fields := fmt.Appendf(nil, "%d %d 0 %d %q %q %d", m.Keys.Revision, m.Keys.Sum, m.ClusterID, m.Name, m.Replica, m.Generation)
	if m.IsSeeding {
		fields = append(fields, " seeding"...)
	}
	if m.IsUnverified {
		fields = append(fields, " unverified"...)
	}
	return crc32.Checksum(fields, castagnoliTable)
}

// disk is a locked data directory. It holds the manifest's replica and, while
// the member catches up, the one that will replace it.
type disk struct {
	directory string
	logger    *zap.Logger
	lock      *datadir.Directory
	manifest  manifest
	// corruption, if set, is why the directory's replica must not seed the cluster.
	corruption error
	// retainedReplicas lists the subdirectories that a corrupt manifest may have named.
	retainedReplicas []string
	// scan describes the replica's database as of the last verifyReplica.
	scan *databaseScan
	// logComparison belongs to scan, and is zero unless isUnverified.
	logComparison logComparison
}

func openDisk(directory string, clusterID uint64, name string, logger *zap.Logger) (*disk, error) {
	lock, err := datadir.Open(directory, "placement", directoryFormat)
	if err != nil {
		return nil, err
	}
	opened := &disk{directory: directory, logger: logger, lock: lock}
	if err := opened.loadManifest(manifest{ClusterID: clusterID, Name: name}); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", directory, err), lock.Close())
	}
	return opened, nil
}

// readManifest returns the zero value if directory has no manifest.
func readManifest(directory string) (stored manifest, err error) {
	encoded, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	} else if err != nil {
		return stored, err
	}
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return manifest{}, fmt.Errorf("%w: decode %s: %w", errCorrupt, manifestFileName, err)
	}
	if stored.Checksum != 0 && stored.Checksum != stored.computeChecksum() {
		return manifest{}, fmt.Errorf("%w: %s does not match its checksum", errCorrupt, manifestFileName)
	}
	return stored, nil
}

// ReadDirectoryClusterID returns the ID of the cluster that a data directory
// belongs to, or 0 if no member has used it or its manifest is corrupt.
func ReadDirectoryClusterID(directory string) (uint64, error) {
	stored, err := readManifest(directory)
	if err != nil && !errors.Is(err, errCorrupt) {
		return 0, fmt.Errorf("data directory %s: %w", directory, err)
	}
	return stored.ClusterID, nil
}

func (d *disk) loadManifest(expected manifest) (err error) {
	replicas, err := fs.Glob(os.DirFS(d.directory), replicaPattern)
	if err != nil {
		return err
	}
	if d.manifest, err = readManifest(d.directory); err == nil && d.manifest == (manifest{}) && len(replicas) > 0 {
		err = fmt.Errorf("%w: %s is missing", errCorrupt, manifestFileName)
	}
	switch {
	case errors.Is(err, errCorrupt):
		d.manifest, d.corruption, d.retainedReplicas = expected, err, replicas
	case err != nil:
		return err
	case d.manifest == manifest{}:
		return d.saveManifest(expected)
	case d.manifest.ClusterID != expected.ClusterID:
		return fmt.Errorf("belongs to cluster %d, but the store holds cluster %d", d.manifest.ClusterID, expected.ClusterID)
	case d.manifest.Name != expected.Name:
		return fmt.Errorf("belongs to member %q, not %q", d.manifest.Name, expected.Name)
	}
	return nil
}

func (d *disk) saveManifest(next manifest) error {
	next.Checksum = next.computeChecksum()
	encoded, err := json.Marshal(next)
	if err != nil {
		return err
	}
	if err := datadir.WriteFileAtomically(filepath.Join(d.directory, manifestFileName), encoded); err != nil {
		return err
	}
	d.manifest = next
	return nil
}

// getReplicaDirectory returns the path of the manifest's replica, or "".
func (d *disk) getReplicaDirectory() string {
	if d.manifest.Replica == "" {
		return ""
	}
	return filepath.Join(d.directory, d.manifest.Replica)
}

// createReplicaDirectory returns a directory with an empty database beside the manifest's replica.
func (d *disk) createReplicaDirectory() (string, error) {
	if err := d.removeOtherReplicas(); err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(d.directory, replicaPattern)
	if err == nil {
		err = os.MkdirAll(etcddatadir.ToSnapDir(directory), fileutil.PrivateDirMode)
	}
	if err != nil {
		return "", err
	}
	// etcd would create the database in a goroutine that panics on a full disk.
	database, err := bbolt.Open(etcddatadir.ToBackendFileName(directory), fileutil.PrivateFileMode, nil)
	if err != nil {
		return "", fmt.Errorf("create the etcd database: %w", err)
	}
	return directory, database.Close()
}

// adoptReplica makes a replica that has caught up the manifest's, and only then
// removes the previous one.
func (d *disk) adoptReplica(replicaDirectory string, generation uint64, keys keyChecksum) error {
	next := d.manifest
	// A seed keeps its checksum, because its last revisions may be on no other disk.
	if replicaDirectory != d.getReplicaDirectory() {
		next.Keys, next.IsSeeding = keys, false
	}
	next.Replica, next.Generation, next.IsUnverified = filepath.Base(replicaDirectory), generation, false
	if err := d.saveManifest(next); err != nil {
		return err
	}
	d.corruption, d.retainedReplicas, d.scan, d.logComparison = nil, nil, nil, logComparison{}
	return d.removeOtherReplicas()
}

func (d *disk) removeOtherReplicas() error {
	names, err := fs.Glob(os.DirFS(d.directory), replicaPattern)
	for _, name := range names {
		if name != d.manifest.Replica && !slices.Contains(d.retainedReplicas, name) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.directory, name)))
		}
	}
	return err
}

// createLearnerLog gives an empty replica the identity that a peer assigned.
// etcd's own join procedure does the same, but first waits for every member.
func (d *disk) createLearnerLog(replicaDirectory string, etcdClusterID, memberID uint64) error {
	metadata := pbutil.MustMarshal(&etcdserverpb.Metadata{NodeID: memberID, ClusterID: etcdClusterID})
	log, err := wal.Create(d.logger, etcddatadir.ToWALDir(replicaDirectory), metadata)
	if err != nil {
		return fmt.Errorf("create the etcd log in %s: %w", replicaDirectory, err)
	}
	return log.Close()
}

// replicaLog is the open write-ahead log of the manifest's replica.
type replicaLog struct {
	*wal.WAL
	memberID  uint64
	hardState raftpb.HardState
	position  logPosition
	// snapshotIndex is the index after which etcd replays the log.
	snapshotIndex uint64
	entries       []raftpb.Entry
}

func (d *disk) openLog() (*replicaLog, error) {
	log, err := d.readLog()
	// A crash or a full disk can leave the last record torn; it was never acknowledged.
	if errors.Is(err, io.ErrUnexpectedEOF) {
		// Repair first copies the last segment, and does not return why that failed.
		if !wal.Repair(d.logger, etcddatadir.ToWALDir(d.getReplicaDirectory())) {
			return nil, fmt.Errorf("cannot remove the torn last record of the etcd log in %s; keep the data directory, "+
				"and start again once it is writable and has over %d bytes free: %w", d.getReplicaDirectory(), wal.SegmentSizeBytes, err)
		}
		log, err = d.readLog()
	}
	if err != nil {
		return nil, wrapLogError(d.getReplicaDirectory(), err)
	}
	return log, nil
}

// wrapLogError adds the remedy to a failure to open the log in replicaDirectory.
func wrapLogError(replicaDirectory string, err error) error {
	if err = classifyReadError(err); errors.Is(err, errCorrupt) {
		return fmt.Errorf("etcd log in %s is unreadable; empty the data directory to copy it from the other members: %w", replicaDirectory, err)
	}
	return fmt.Errorf("cannot open the etcd log in %s; keep the data directory, and start again once the cause is removed: %w", replicaDirectory, err)
}

func (d *disk) readLog() (*replicaLog, error) {
	walDirectory := etcddatadir.ToWALDir(d.getReplicaDirectory())
	snapshotRecords, err := wal.ValidSnapshotEntries(d.logger, walDirectory)
	if err != nil {
		return nil, err
	}
	var start walpb.Snapshot
	snapshot, err := snap.New(d.logger, etcddatadir.ToSnapDir(d.getReplicaDirectory())).LoadNewestAvailable(snapshotRecords)
	if err == nil {
		start.Term, start.Index = snapshot.Metadata.Term, snapshot.Metadata.Index
	} else if !errors.Is(err, snap.ErrNoSnapshot) {
		return nil, err
	}
	log, err := wal.Open(d.logger, walDirectory, start)
	if err != nil {
		return nil, err
	}
	var metadata etcdserverpb.Metadata
	encodedMetadata, hardState, entries, err := log.ReadAll()
	if err == nil {
		err = metadata.Unmarshal(encodedMetadata)
	}
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	position := logPosition{Generation: d.manifest.Generation, Term: start.Term, Index: start.Index}
	if len(entries) > 0 {
		position.Term, position.Index = entries[len(entries)-1].Term, entries[len(entries)-1].Index
	}
	return &replicaLog{WAL: log, memberID: metadata.NodeID, hardState: hardState, position: position, snapshotIndex: start.Index, entries: entries}, nil
}

// readPosition returns the end of the manifest's replica. etcd must be stopped.
func (d *disk) readPosition() (logPosition, error) {
	if d.manifest.Replica == "" {
		return logPosition{}, nil
	}
	log, err := d.openLog()
	if err != nil {
		return logPosition{}, err
	}
	return log.position, log.Close()
}

// verifyReplica is readPosition after a check of the database. It sets
// d.corruption, and then returns the zero position. Only an unreadable log and
// failures other than corruption are errors.
func (d *disk) verifyReplica() (logPosition, error) {
	if d.manifest.Replica == "" || d.corruption != nil {
		return logPosition{}, nil
	}
	log, err := d.openLog()
	if err != nil {
		if errors.Is(err, errCorrupt) {
			d.corruption = err
		}
		return logPosition{}, err
	}
	if err = d.verifyDatabase(log); errors.Is(err, errCorrupt) {
		d.corruption = err
		return logPosition{}, log.Close()
	}
	return log.position, errors.Join(err, log.Close())
}

func (d *disk) verifyDatabase(log *replicaLog) error {
	path := etcddatadir.ToBackendFileName(d.getReplicaDirectory())
	scan, err := scanDatabase(path, d.manifest.Keys.Revision)
	if err == nil && scan.appliedIndex < log.snapshotIndex {
		// After a crash during the installation of a snapshot, etcd starts from the received file.
		if path, err = snap.New(d.logger, etcddatadir.ToSnapDir(d.getReplicaDirectory())).DBFilePath(log.snapshotIndex); err != nil {
			return classifyReadError(fmt.Errorf("database ends at index %d, before the snapshot at %d: %w", scan.appliedIndex, log.snapshotIndex, err))
		}
		scan, err = scanDatabase(path, d.manifest.Keys.Revision)
	}
	if err != nil {
		return err
	}
	if scan.appliedIndex > log.position.Index+maxUnloggedEntryCount {
		return fmt.Errorf("%w: %s is at index %d, but the log ends at %d", errCorrupt, path, scan.appliedIndex, log.position.Index)
	}
	if err := scan.compareChecksum(d.manifest.Keys); err != nil {
		return fmt.Errorf("%w: %s: %w", errCorrupt, path, err)
	}
	if d.manifest.Keys == (keyChecksum{}) {
		// An earlier release wrote the replica. Its replacement must contain these keys.
		d.manifest.Keys = scan.hashes.checksum
	}
	d.scan, d.logComparison = scan, logComparison{}
	if d.isUnverified() {
		d.logComparison, err = compareWithLog(path, scan.appliedIndex, log)
	}
	return err
}

// isUnverified reports whether no checksum shows that the scanned replica is intact.
func (d *disk) isUnverified() bool {
	return d.manifest.IsUnverified || !d.scan.hasChecksums
}

// getRequiredChecksum describes the keys that every later generation must contain.
// A corrupt replica requires none, because it may have diverged.
func (d *disk) getRequiredChecksum() keyChecksum {
	switch {
	case d.corruption != nil:
		return keyChecksum{}
	case d.scan == nil || d.manifest.IsSeeding:
		return d.manifest.Keys
	}
	return d.scan.hashes.checksum
}

// prepareSeedManifest must precede a seed's start on the manifest's replica.
func (d *disk) prepareSeedManifest() error {
	next := d.manifest
	next.Keys, next.IsSeeding, next.IsUnverified = d.getRequiredChecksum(), true, d.isUnverified()
	return d.saveManifest(next)
}

// finishSeeding records that the replica serves, so that every later generation contains its revisions.
func (d *disk) finishSeeding() error {
	if !d.manifest.IsSeeding {
		return nil
	}
	next := d.manifest
	next.IsSeeding = false
	return d.saveManifest(next)
}

// prepareSeedLog readies the manifest's replica for etcd's ForceNewCluster.
//
// That option drops the entries above the local commit index, which may have
// been acknowledged by a leader whose disk is gone; so all are marked committed,
// as a newly elected leader would commit them. It also leaves a learner a
// learner, so a promotion is appended, which a voter ignores.
func (d *disk) prepareSeedLog() error {
	log, err := d.openLog()
	if err != nil {
		return err
	}
	promotion, err := json.Marshal(membership.ConfigChangeContext{
		Member: membership.Member{ID: types.ID(log.memberID)}, IsPromote: true,
	})
	if err == nil && d.scan.appliedIndex > log.position.Index {
		err = d.advanceLogToDatabase(log)
	}
	if err != nil {
		return errors.Join(err, log.Close())
	}
	entry := raftpb.Entry{
		Type:  raftpb.EntryConfChange,
		Term:  max(log.hardState.Term, log.position.Term),
		Index: log.position.Index + 1,
		Data:  pbutil.MustMarshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode, NodeID: log.memberID, Context: promotion}),
	}
	hardState := raftpb.HardState{Term: entry.Term, Vote: log.hardState.Vote, Commit: entry.Index}
	return errors.Join(log.Save(hardState, []raftpb.Entry{entry}), log.Close())
}
