package etcdmember

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/zapslog"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	retryInterval = 25 * time.Millisecond
	// monitorInterval is how often a serving member reads the member list.
	monitorInterval   = 500 * time.Millisecond
	membershipTimeout = time.Second
	requestTimeout    = 5 * time.Second
	// quorumTimeout is how long a member lacks a quorum before it stops etcd to
	// let the cluster be seeded again. It spans more than two elections.
	quorumTimeout = 4 * time.Second
	// waitLogInterval is how often a member that cannot join says why.
	waitLogInterval = 5 * time.Second
)

var errQuorumLost = errors.New("etcd has no quorum while a member is stopped")

// routineErrors are errors that etcd logs during every rejoin or seeding.
var routineErrors = []string{
	"failed to update storage version",
	"Validation on configuration change failed",
	"rejecting promote learner: learner is not ready",
}

// etcdLogOptions redacts the fields in which etcd logs the keys of slow and failed requests.
var etcdLogOptions = zapslog.Options{
	MinLevel: zap.ErrorLevel, RoutineMessages: routineErrors,
	RedactedFields: []string{"key", "request", "request content", "raft-request", "response", "detail", "steps"},
}

// Config configures a Member.
type Config struct {
	DB        kv.DB
	ClusterID uint64
	Name      string
	// SupportedFormat is the newest cluster format of this release.
	SupportedFormat uint64
	// MemberNames lists all members. It is fixed at the cluster's first start.
	MemberNames        []string
	DataDirectory      string
	ClientURL, PeerURL string
	// OutdatedPeerAddress, if set, is the configured address that PeerURL replaces.
	OutdatedPeerAddress string
	// Security applies to the connections to other members' peer ports.
	Security transport.Security
	Logger   *slog.Logger
	// SnapshotEntryCount is the number of log entries between snapshots; 0
	// selects etcd's default.
	SnapshotEntryCount uint64
	// AcceptsUnverifiedReplica lets a replica without checksums seed etcd although no other member's confirms it.
	// It is off because such a replica may be damaged. Set it for one start, if no other replica is left or is
	// better. See journal/bugs/etcd-corrupt-seed-stopped-its-peers.md.
	AcceptsUnverifiedReplica bool
}

// Member supervises the embedded etcd server, which it replaces at each rejoin.
type Member struct {
	config             Config
	incarnation        uint64
	snapshotEntryCount uint64
	etcdLogger         *zap.Logger
	peerClient         *http.Client
	databaseLock       *semaphore.Weighted
	// disk and keyPair are used by one goroutine at a time: Open, then Run, then Close.
	disk           *disk
	keyPair        keyPairCopy
	memberList     atomic.Pointer[memberList]
	admissionMutex sync.Mutex
	// canResume makes Run's next start of etcd keep the Raft identity of the last.
	canResume   bool
	seedContact seedContact
	// confirmationLog limits the log lines of a seed that waits for another member's checksums.
	confirmationLog rate.Sometimes
	// server is the running etcd; servingServer is the same once it may answer.
	server, servingServer atomic.Pointer[server]
}

// Open locks the data directory and registers the member in the store.
func Open(ctx context.Context, config Config) (*Member, error) {
	err := config.Security.Validate()
	if err != nil {
		return nil, err
	}
	member := &Member{
		config:             config,
		incarnation:        rand.Uint64() | 1,
		snapshotEntryCount: cmp.Or(config.SnapshotEntryCount, etcdserver.DefaultSnapshotCount),
		etcdLogger:         zapslog.NewLogger(config.Logger.With("component", "etcd"), etcdLogOptions),
		peerClient:         config.Security.NewHTTPClient(requestTimeout),
		databaseLock:       semaphore.NewWeighted(exclusiveLockWeight),
		confirmationLog:    rate.Sometimes{Interval: waitLogInterval},
		keyPair:            keyPairCopy{security: config.Security},
	}
	if member.disk, err = openDisk(config.DataDirectory, config.ClusterID, config.Name, member.etcdLogger); err != nil {
		return nil, err
	}
	if err := member.verifyAndRegister(ctx); err != nil {
		return nil, errors.Join(err, member.disk.lock.Close())
	}
	member.refreshKeyPair()
	return member, nil
}

// verifyAndRegister also registers a member that fails with a corrupt log, so
// that the others do not wait for its position.
func (m *Member) verifyAndRegister(ctx context.Context) error {
	if err := m.checkManifestGeneration(ctx); err != nil {
		return err
	}
	position, diskErr := m.verifyDisk()
	if diskErr != nil && !errors.Is(diskErr, errCorrupt) {
		return diskErr
	}
	err := m.publishSupportedFormat(ctx)
	if err == nil {
		err = m.register(ctx, position)
	}
	return errors.Join(diskErr, err)
}

// Run keeps etcd in the cluster until ctx ends or an error needs an operator.
// It leaves etcd running, for Close or Abort to stop.
func (m *Member) Run(ctx context.Context) error {
	for {
		err := m.startNextServer(ctx)
		if err == nil {
			err = m.superviseServer(ctx, m.server.Load())
		} else if errors.Is(err, errCorrupt) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		isRotation := errors.Is(err, errCredentialsChanged)
		if !isRotation && !errors.Is(err, errQuorumLost) && !errors.Is(err, errGenerationChanged) && !errors.Is(err, errCorrupt) {
			return err
		}
		if m.canResume = isRotation && m.stopForReload(); m.canResume {
			continue
		}
		m.config.Logger.Warn("stopping etcd to rejoin or seed the cluster", "reason", err)
		if err := m.stopAndPublish(ctx, !errors.Is(err, errQuorumLost)); err != nil && ctx.Err() == nil {
			return err
		}
	}
}

// Close stops etcd and publishes its final position, so that the others can
// restart without this member. storeTimeout bounds only the write to the store.
// Run must have returned.
func (m *Member) Close(storeTimeout time.Duration) error {
	m.stopServer(true)
	if err := m.publishFinalPosition(storeTimeout); err != nil {
		m.config.Logger.Warn("cannot publish etcd's log position; the member counts as crashed", "error", err)
	}
	return m.release()
}

func (m *Member) publishFinalPosition(storeTimeout time.Duration) (err error) {
	var position logPosition
	if m.disk.corruption == nil {
		if position, err = m.disk.readPosition(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), storeTimeout)
	defer cancel()
	return m.markStopped(ctx, position)
}

// Abort stops etcd and tells no one, as in a crash. Run must have returned.
func (m *Member) Abort() error {
	m.stopServer(false)
	return m.release()
}

func (m *Member) release() error {
	m.peerClient.CloseIdleConnections()
	m.keyPair.file.close()
	return m.disk.lock.Close()
}

// GetInstanceID returns the datadir.Directory.ComputeLockID of the member's data directory.
func (m *Member) GetInstanceID() uint64 {
	return m.disk.lock.ComputeLockID()
}

// IsServing reports whether etcd has caught up and answers clients.
func (m *Member) IsServing() bool {
	return m.servingServer.Load() != nil
}

// HasQuotaAlarm reports whether etcd serves but refuses writes, because a database has exceeded quotaBytes.
func (m *Member) HasQuotaAlarm() bool {
	current := m.servingServer.Load()
	return current != nil && slices.ContainsFunc(current.etcd.Alarms(), func(alarm *etcdserverpb.AlarmMember) bool {
		return alarm.Alarm == etcdserverpb.AlarmType_NOSPACE
	})
}

// GetLeaderName returns the name of etcd's own leader, or "" if it is unknown.
func (m *Member) GetLeaderName() string {
	if current := m.servingServer.Load(); current != nil {
		if leader := current.etcd.Cluster().Member(current.etcd.Leader()); leader != nil {
			return leader.Name
		}
	}
	return ""
}

func (m *Member) stopServer(isGraceful bool) {
	m.servingServer.Store(nil)
	setServingGauge(false)
	if current := m.server.Load(); current != nil {
		current.stop(isGraceful)
		m.server.Store(nil)
	}
}

func (m *Member) stopAndPublish(ctx context.Context, isGraceful bool) error {
	m.stopServer(isGraceful)
	position, err := m.verifyDisk()
	if err != nil {
		return err
	}
	return m.markStopped(ctx, position)
}

// startNextServer waits until it can seed the cluster or join it.
func (m *Member) startNextServer(ctx context.Context) error {
	logTime := time.Now()
	for {
		credentials := m.readCredentialFiles()
		start, err := m.planStart(ctx)
		if err == nil {
			started, err := start()
			m.server.Store(started)
			if err != nil && credentials != m.readCredentialFiles() {
				return fmt.Errorf("%w: %w", errCredentialsChanged, err)
			}
			return err
		}
		if isPermanent(err) {
			return err
		}
		if time.Since(logTime) > waitLogInterval {
			logTime = time.Now()
			m.config.Logger.Warn("etcd waits for valid TLS files, and for a quorum of the other members or for all of them to start", "error", err)
		}
		if err := clock.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

// planStart makes one attempt to be recorded as running. It returns the function
// that then starts etcd.
func (m *Member) planStart(ctx context.Context) (func() (*server, error), error) {
	// etcd reads the PEM files itself, and fails to start on an incomplete one.
	m.refreshKeyPair()
	if err := m.keyPair.getSecurity().Validate(); err != nil {
		return nil, err
	}
	if m.canResume {
		return m.resumeServer, nil
	}
	current, err := m.loadMemberList(ctx)
	if err != nil {
		return nil, err
	}
	if current.isContradictedByMajority(m.config.Name) {
		return nil, m.withdrawReplica(ctx)
	}
	if m.disk.corruption != nil && current.hasTooFewReplicas() {
		return nil, fmt.Errorf("%w; too few other members have a replica to repair it: restore --data-dir %s from a copy, "+
			"or empty it and run `kvbridge load-etcd` once etcd has started", m.disk.corruption, m.config.DataDirectory)
	}
	if m.disk.corruption == nil && (current.canSeed(m.config.Name) || m.shouldReplaceSeed(ctx, current)) {
		// etcd's start computes all checksums again, and the last verification may be long ago.
		if err := m.stopAndPublish(ctx, false); err != nil || m.disk.corruption != nil {
			return nil, cmp.Or(err, errNotSeed)
		}
		generation, err := m.markSeeding(ctx, current.Generation)
		return func() (*server, error) { return m.startSeed(generation) }, err
	}
	etcdClusterID, memberID, err := m.replaceIdentity(ctx, current.Generation)
	if err != nil {
		return nil, err
	}
	start := func() (*server, error) { return m.startLearner(current.Generation, etcdClusterID, memberID) }
	return start, m.markJoining(ctx, current.Generation)
}

func (m *Member) startSeed(generation uint64) (*server, error) {
	m.config.Logger.Info("seeding the etcd cluster", "generation", generation)
	if directory := m.disk.getReplicaDirectory(); directory != "" {
		if err := m.disk.prepareSeedManifest(); err != nil {
			return nil, err
		}
		if err := m.disk.prepareSeedLog(); err != nil {
			return nil, err
		}
		started, err := m.startServer(directory, generation)
		if errors.Is(err, errCorrupt) {
			m.disk.corruption = err
		}
		return started, err
	}
	if generation > 1 {
		m.config.Logger.Warn("no member has a copy of etcd's data; etcd starts empty")
	}
	directory, err := m.disk.createReplicaDirectory()
	if err != nil {
		return nil, err
	}
	return m.startServer(directory, generation)
}

func (m *Member) startLearner(generation, etcdClusterID, memberID uint64) (*server, error) {
	m.config.Logger.Info("joining the etcd cluster as a learner", "generation", generation)
	directory, err := m.disk.createReplicaDirectory()
	if err != nil {
		return nil, err
	}
	if err := m.disk.createLearnerLog(directory, etcdClusterID, memberID); err != nil {
		return nil, err
	}
	return m.startServer(directory, generation)
}

// superviseServer brings the server into service and returns once it must stop.
func (m *Member) superviseServer(ctx context.Context, current *server) error {
	// leaderTime is when etcd last had a leader that this member reached.
	quorumTime, leaderTime, logTime := time.Now(), time.Now(), time.Now()
	for {
		m.refreshKeyPair()
		members, err := m.loadMemberList(ctx)
		if isPermanent(err) {
			return err
		}
		if err == nil && members.Generation > current.generation {
			return errGenerationChanged
		}
		hasQuorum := current.etcd.Leader() != 0 && current.checkQuorum(ctx, membershipTimeout) == nil
		// A member passes no quorum check while it receives the leader's database.
		if hasQuorum || time.Since(leaderTime) > membershipTimeout && !current.isCaughtUp() && m.isListedByLeader(ctx, current) {
			leaderTime = time.Now()
		}
		if hasQuorum {
			quorumTime = time.Now()
			if err := m.advanceServer(ctx, current); err != nil {
				return err
			}
		} else if err == nil && members.hasStoppedMember() && time.Since(leaderTime) > quorumTimeout {
			// A stopped member never resumes its ID, so the quorum may be gone for good.
			return errQuorumLost
		} else if time.Since(quorumTime) > waitLogInterval && time.Since(logTime) > waitLogInterval {
			logTime = time.Now()
			m.config.Logger.Warn("etcd is still copying data or has no quorum; the other members must run, and reach this one at its address in --initial-cluster",
				"peer_url", m.config.PeerURL)
		}
		if m.shouldReloadAuthorities(current) {
			return errCredentialsChanged
		}
		setServingGauge(hasQuorum && m.IsServing())
		interval := retryInterval
		if m.IsServing() {
			interval = monitorInterval
			if err := m.disk.finishSeeding(); err != nil {
				m.config.Logger.Debug("cannot save the manifest", "error", err)
			}
		}
		var scrubberDone <-chan struct{}
		if current.isCaughtUp() {
			scrubberDone = current.scrubber.done
		}
		select {
		case <-current.corruption.done:
			return current.corruption.err
		case <-scrubberDone:
			return current.scrubber.err
		case <-ctx.Done():
			return ctx.Err()
		case <-current.etcd.StoppingNotify():
			return current.newStoppedError()
		case <-time.After(interval):
		}
	}
}

// advanceServer takes a server that has just passed a quorum check towards
// service. A step that fails is repeated by the next call.
func (m *Member) advanceServer(ctx context.Context, current *server) error {
	if !current.isCaughtUp() {
		if err := m.adoptIfVerified(ctx, current); err != nil || !current.isCaughtUp() {
			return err
		}
	}
	self := current.etcd.Cluster().Member(current.etcd.MemberID())
	var err error
	switch {
	case self == nil || m.IsServing():
	case self.IsLearner:
		_, err = m.requestAdmission(ctx, admissionRequest{Generation: current.generation, PromoteID: uint64(self.ID)})
	case !slices.Equal(self.PeerURLs, []string{m.config.PeerURL}):
		self.PeerURLs = []string{m.config.PeerURL}
		updateCtx, cancel := context.WithTimeout(ctx, membershipTimeout)
		defer cancel()
		_, err = current.etcd.UpdateMember(updateCtx, *self)
	case 2*countVoters(current.etcd.Cluster().Members()) > len(m.config.MemberNames):
		m.config.Logger.Info("etcd has caught up and answers clients")
		m.servingServer.Store(current)
	}
	if err != nil {
		m.config.Logger.Debug("etcd membership change failed", "error", err)
	}
	return nil
}

func countVoters(members []*membership.Member) int {
	return len(slices.DeleteFunc(members, func(member *membership.Member) bool { return member.IsLearner }))
}

func isPermanent(err error) bool {
	return errors.Is(err, errSuperseded) || errors.Is(err, errCorrupt) || errors.Is(err, record.ErrInvalidFormat)
}
