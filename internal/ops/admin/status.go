package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/docker/go-units"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/health"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/client"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const (
	hotKeyCount = 10
	// statusLockScanTimeout and statusTransactionCount bound the work on locks.
	statusLockScanTimeout  = 3 * time.Second
	statusTransactionCount = 200
	// orphanTimeout is how long past their TTL a transaction's locks are a problem.
	orphanTimeout = time.Minute

	etcdQuotaProblem = "etcd has exceeded its quota and refuses writes; with etcdctl, delete keys, then run 'compaction', 'defrag --cluster' and 'alarm disarm'"
)

// Status is the state of a cluster. A part that could not be read is empty, and
// Problems says why.
type Status struct {
	Placement   []Member        `json:"placement"`
	Adapters    []AdapterStatus `json:"adapters"`
	RegionCount int             `json:"region_count"`
	// Format is the cluster's stored format, or 0 if placement did not report it.
	Format uint64 `json:"format"`
	// Store describes the stand-in store. At most one of Store and FoundationDB is set.
	Store        *protocol.Status `json:"store"`
	FoundationDB *kv.Health       `json:"foundationdb"`
	GCSafePoint  *uint64          `json:"gc_safe_point"`
	Locks        *Locks           `json:"locks"`
	HotKeys      []HotKey         `json:"hot_keys"`
	// Releases holds the addresses of the nodes that run each release.
	Releases map[string][]string `json:"releases"`
	// Problems is empty for a healthy cluster.
	Problems []string `json:"problems"`
}

// Member describes a placement member.
type Member struct {
	Name      string `json:"name"`
	Address   string `json:"address"`
	IsLeader  bool   `json:"is_leader"`
	IsRunning bool   `json:"is_running"`
	IsReady   bool   `json:"is_ready"`
	Release   string `json:"release"`
}

// AdapterStatus adds to Adapter what its status port reports.
type AdapterStatus struct {
	Adapter
	// StoreLatencyMilliseconds is 0 unless the adapter has just read from the store.
	StoreLatencyMilliseconds float64 `json:"store_latency_ms"`
	Release                  string  `json:"release"`
}

// Locks summarizes the stored locks.
type Locks struct {
	Count int `json:"count"`
	// IsComplete is false if there are more locks than were examined.
	IsComplete bool         `json:"is_complete"`
	Oldest     *Transaction `json:"oldest"`
}

// HotKey is a frequently requested key. The rate is estimated from samples.
type HotKey struct {
	Key               Key     `json:"key"`
	RegionID          uint64  `json:"region_id"`
	RequestsPerSecond float64 `json:"requests_per_second"`
}

// statusCollector fills a Status from concurrent requests, each of which writes its own fields.
type statusCollector struct {
	client *Client
	status Status
	// mutex guards status.Problems.
	mutex sync.Mutex
}

// GetStatus collects as much of the status as the nodes answer.
func (c *Client) GetStatus(ctx context.Context) Status {
	s := &statusCollector{client: c, status: Status{Problems: []string{}, HotKeys: []HotKey{}}}
	var group sync.WaitGroup
	group.Go(func() { s.collectMembers(ctx) })
	group.Go(func() { s.collectAdapters(ctx) })
	group.Go(func() {
		var body struct{ Count int }
		s.fetch(ctx, "region count", c.placementAddress, placementPrefix+"regions/count", &body)
		s.status.RegionCount = body.Count
	})
	group.Go(func() { s.collectSafePoint(ctx) })
	group.Go(func() { s.collectQuotaAlarm(ctx) })
	group.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		_ = c.callPlacement(ctx, http.MethodGet, "kvbridge/format", nil, &s.status.Format) // The other calls report a failure.
	})
	report := s.fetchStoreReport(ctx)
	group.Wait()
	s.status.Releases = s.status.groupByRelease()
	slices.Sort(s.status.Problems)
	if report.ReadError != "" {
		report.Problems = slices.Insert(report.Problems, 0, fmt.Sprintf(
			"the store is unavailable to placement member %s, which can cause all problems below: %s", c.placementAddress, report.ReadError))
	}
	s.status.FoundationDB, s.status.Problems = report.FoundationDB, slices.Insert(s.status.Problems, 0, report.Problems...)
	return s.status
}

func (s *statusCollector) addProblem(format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.Problems = append(s.status.Problems, fmt.Sprintf(format, arguments...))
}

// fetch decodes a GET into result, or records the failure as a problem with subject.
func (s *statusCollector) fetch(ctx context.Context, subject, address, path string, result any) (isFetched bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := s.client.callJSON(ctx, http.MethodGet, address, path, nil, result)
	if err != nil {
		s.addProblem("cannot read the %s: %v", subject, err)
	}
	return err == nil
}

func (s *statusCollector) fetchStoreReport(ctx context.Context) (report health.Report) {
	ctx, cancel := context.WithTimeout(ctx, health.ReportTimeout+probeTimeout)
	defer cancel()
	if err := s.client.callPlacement(ctx, http.MethodGet, health.ReportPath, nil, &report); err != nil {
		s.addProblem("cannot read the store's health: %v", err)
	}
	return report
}

func (s *statusCollector) collectSafePoint(ctx context.Context) {
	var state gcState
	if !s.fetch(ctx, "GC safe point", s.client.placementAddress, placementPrefix+"gc/safepoint", &state) ||
		!s.fetch(ctx, "cluster's age", s.client.placementAddress, placementPrefix+"cluster/status", &state) {
		return
	}
	s.status.GCSafePoint = &state.SafePoint
	if problem := state.describeProblem(time.Now()); problem != "" {
		s.addProblem("%s", problem)
	}
}

func (s *statusCollector) collectQuotaAlarm(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	hasAlarm := false
	// collectMembers reports a member that does not answer.
	if _ = s.client.callPlacement(ctx, http.MethodGet, "kvbridge/etcd-quota-alarm", nil, &hasAlarm); hasAlarm {
		s.addProblem("%s", etcdQuotaProblem)
	}
}

func (s *statusCollector) collectMembers(ctx context.Context) {
	var body pdpb.GetMembersResponse
	if s.fetch(ctx, "placement members", s.client.placementAddress, placementPrefix+"members", &body) && body.Leader == nil {
		s.addProblem("placement has no leader")
	}
	s.status.Placement = make([]Member, len(body.Members))
	var group sync.WaitGroup
	for index, member := range body.Members {
		_, address, _ := strings.Cut(strings.Join(member.GetClientUrls(), ","), "://")
		s.status.Placement[index] = Member{Name: member.GetName(), Address: address, IsLeader: member.GetName() == body.Leader.GetName()}
		group.Go(func() { s.probeMember(ctx, &s.status.Placement[index]) })
	}
	group.Wait()
	if len(body.Members) > 0 {
		s.collectUnstartedMembers(ctx)
	}
}

// collectUnstartedMembers adds the members that PD's list omits because they have no address yet.
func (s *statusCollector) collectUnstartedMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var names []string
	if err := s.client.callPlacement(ctx, http.MethodGet, "kvbridge/member-names", nil, &names); err != nil {
		s.addProblem("cannot read the placement members' names: %v", err)
	}
	for _, name := range names {
		if !slices.ContainsFunc(s.status.Placement, func(member Member) bool { return member.Name == name }) {
			s.status.Placement = append(s.status.Placement, Member{Name: name})
			s.addProblem("placement member %s is down: it has never started in this cluster", name)
		}
	}
}

func (s *statusCollector) probeMember(ctx context.Context, member *Member) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var config struct{ Name string }
	err := s.client.callJSON(ctx, http.MethodGet, member.Address, placementPrefix+"config?kvbridge-name-only", nil, &config)
	if err == nil && config.Name != member.Name {
		s.addProblem("placement member %s is down: member %s answers at %s", member.Name, config.Name, member.Address)
		return
	}
	if err == nil {
		member.Release = s.client.fetchMemberRelease(ctx, member.Address)
		err = s.client.callJSON(ctx, http.MethodGet, member.Address, placementPrefix+"ready", nil, nil)
	}
	_, isUnreachable := errors.AsType[*url.Error](err)
	if member.IsRunning, member.IsReady = !isUnreachable, err == nil; isUnreachable {
		s.addProblem("placement member %s is down: %v", member.Name, err)
	} else if err != nil {
		s.addProblem("placement member %s is running but not ready: %v", member.Name, err)
	}
}

func (s *statusCollector) collectAdapters(ctx context.Context) {
	listContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	adapters, err := s.client.ListAdapters(listContext)
	if err != nil {
		s.addProblem("cannot read the adapters: %v", err)
	}
	reports := make([]adapter.Report, len(adapters))
	var group sync.WaitGroup
	for index, node := range adapters {
		group.Go(func() { reports[index] = s.fetchReport(ctx, node) })
	}
	group.Wait()
	var logAddresses []string
	for index, report := range reports {
		status := AdapterStatus{Adapter: adapters[index]}
		if hasAnswered := report.StoreLatency > 0; hasAnswered {
			status.Release = cmp.Or(report.Release, EarlierRelease)
		}
		if report.IsReady && report.StoreError == "" {
			status.StoreLatencyMilliseconds = report.StoreLatency.Seconds() * 1000
		}
		if len(report.LogAddresses) > 0 {
			logAddresses = report.LogAddresses
		}
		s.status.Adapters = append(s.status.Adapters, status)
		for _, hot := range report.HotKeys {
			s.status.HotKeys = append(s.status.HotKeys, HotKey{hot.Key, hot.RegionID, hot.RequestsPerSecond})
		}
	}
	slices.SortStableFunc(s.status.HotKeys, func(a, b HotKey) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
	s.status.HotKeys = s.status.HotKeys[:min(len(s.status.HotKeys), hotKeyCount)]
	if slices.ContainsFunc(reports, func(report adapter.Report) bool { return report.IsReady }) {
		s.collectLocks(ctx, reports)
	}
	if logAddresses != nil {
		s.collectStore(ctx, logAddresses)
	}
}

func (s *statusCollector) fetchReport(ctx context.Context, node Adapter) (report adapter.Report) {
	switch {
	case node.State != "Up" && node.State != "Offline":
		s.addProblem("adapter %s is %s", node.Address, node.State)
	case node.IsDisconnected:
		s.addProblem("adapter %s is drained and Disconnected; start it, or delete it with 'kvbridge drain --remove'", node.Address)
	case node.StatusAddress == "":
		// Without a status port an adapter reports nothing.
	case !s.fetch(ctx, "report of adapter "+node.Address, node.StatusAddress, adapter.ReportPath, &report):
	case report.StoreError != "":
		s.addProblem("adapter %s cannot read from the store: %s", node.Address, report.StoreError)
	case !report.IsReady:
		s.addProblem("adapter %s has no lease or no timestamp", node.Address)
	case report.DetectorError != "":
		s.addProblem("adapter %s %s", node.Address, report.DetectorError)
	}
	return report
}

func (s *statusCollector) collectLocks(ctx context.Context, reports []adapter.Report) {
	var spans []mvcc.Span
	hasAllSpans := true
	for _, report := range reports {
		spans, hasAllSpans = append(spans, report.LockedSpans...), hasAllSpans && report.HasAllLockedSpans
	}
	ctx, cancel := context.WithTimeout(ctx, statusLockScanTimeout+probeTimeout)
	defer cancel()
	list, err := s.client.ListLocks(ctx, spans, statusTransactionCount, statusLockScanTimeout)
	if err != nil {
		s.addProblem("cannot read the locks: %v", err)
		return
	}
	s.status.Locks = &Locks{Count: list.LockCount, IsComplete: hasAllSpans && list.IsComplete, Oldest: cmp.Or(list.Transactions...)}
	for _, transaction := range list.Transactions {
		if transaction.State != StateLive && transaction.ExpiresInSeconds < -orphanTimeout.Seconds() {
			s.addProblem("the client of transaction %d has left locks that are %s old; 'kvbridge locks --resolve' removes all such locks",
				transaction.StartTS, formatSeconds(transaction.AgeSeconds))
			return
		}
	}
}

func (s *statusCollector) collectStore(ctx context.Context, logAddresses []string) {
	status, err := s.client.getStoreStatus(ctx, logAddresses)
	if err != nil {
		hint := ""
		if s.client.security.TLSEnabled() {
			hint = "; the log nodes must allow this certificate's common name"
		}
		s.addProblem("cannot read the store's status: %v%s", err, hint)
		return
	}
	s.client.completeStoreReleases(ctx, &status)
	s.status.Store = &status
	for _, member := range status.Members {
		if !member.IsLive {
			s.addProblem("log node %s is down", member.Address)
		}
	}
	for _, node := range status.StorageNodes {
		if !node.IsLive && node.ShardCount > 0 {
			s.addProblem("storage node %s is down", node.Address)
		}
		if node.ShardCount > 0 && node.Disk.IsBelow(protocol.DiskThrottleRatio) {
			s.addProblem("storage node %s has %s of free disk space, so writes are slowed; at %s they are refused",
				node.Address, units.BytesSize(float64(node.Disk.FreeBytes)), units.BytesSize(float64(node.Disk.ReservedBytes)))
		}
	}
	if status.DegradedShardCount > 0 {
		s.addProblem("%d of %d shards have fewer than three live replicas", status.DegradedShardCount, status.ShardCount)
	}
}

func (c *Client) getStoreStatus(ctx context.Context, logAddresses []string) (protocol.Status, error) {
	db, err := client.Open(client.Config{LogAddresses: logAddresses, Dial: c.security.Dial})
	if err != nil {
		return protocol.Status{}, err
	}
	defer db.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return db.GetStatus(ctx)
}
