// Package faults runs a cluster of real processes under checked load, and
// injects a seeded sequence of crashes, pauses, partitions and disk losses.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/tikv"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/standin/client"
	"github.com/parvane/kvbridge/internal/verify/history"
	"github.com/parvane/kvbridge/internal/verify/workload"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	adapterCount = 3
	// A segment is one run of the workloads, followed by all checks of the stored data.
	maxSegmentDuration = 5 * time.Minute
	// minHoldTime and maxHoldTime bound the drawn length of a fault. The range starts
	// below every lease and ends above the store's version window.
	minHoldTime, maxHoldTime = time.Second, 8 * time.Second
)

// Config describes a run of the suite.
type Config struct {
	DataDirectory, Binary, FDBClusterFile string
	// StorageCount is the stand-in's count of storage nodes. 0 selects the cluster's default.
	StorageCount int
	// UsesPartitions needs a private network namespace; see IsInPrivateNetwork.
	UsesPartitions bool
	// UsesReplicaReads makes some of the history checker's reads follower reads or stale reads.
	UsesReplicaReads bool
	// AdapterFlags holds space-separated flags for each adapter's command line.
	AdapterFlags []string
	// Faults selects faults by name, action or target. The default is all of them.
	Faults []string
	// ExternalFaults holds definitions of the form NAME=COMMAND.
	ExternalFaults []string
	// Duration, if positive, repeats the faults for that long. Otherwise each runs once.
	Duration time.Duration
	// HoldTime, if positive, replaces the drawn length of each fault.
	HoldTime time.Duration
	// GapTime is the undisturbed time between a return to health and the next fault.
	GapTime time.Duration
	// Load supplies the workloads, the rate and the seed.
	Load workload.Config
	// Progress receives a line for each fault and each check.
	Progress io.Writer
}

type suite struct {
	config       Config
	cluster      *launcher.Cluster
	network      *network   // nil without partitions
	store        *client.DB // nil on FoundationDB
	random       *rand.Rand
	faults       []fault
	queue        []fault
	segmentCount int
	losesReplies atomic.Bool
	report       Report
}

// Run returns an error if the cluster did not start or did not recover from a
// fault. The report then covers the faults so far.
func Run(ctx context.Context, config Config) (*Report, error) {
	s := &suite{config: config, random: rand.New(rand.NewPCG(config.Load.Seed, 0)), report: Report{Seed: config.Load.Seed}}
	var err error
	if s.faults, err = selectFaults(config); err != nil {
		return nil, err
	}
	defer s.stop()
	if err := s.start(ctx); err != nil {
		return nil, err
	}
	historyConfig := history.NewConfig()
	historyConfig.PDAddresses, historyConfig.Seed, historyConfig.OutputDirectory = s.getPDAddresses(), config.Load.Seed, config.DataDirectory
	historyConfig.LosesReplies, historyConfig.UsesReplicaReads = s.losesReplies.Load, config.UsesReplicaReads
	checker, err := history.Start(ctx, historyConfig)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	err = s.runSegments(ctx)
	s.report.Seconds = time.Since(start).Seconds()
	s.report.History = checker.Stop()
	return &s.report, err
}

func (s *suite) start(ctx context.Context) (err error) {
	config := launcher.Config{
		DataDirectory: s.config.DataDirectory, Binary: s.config.Binary, FDBClusterFile: s.config.FDBClusterFile,
		BasePort: launcher.AnyBasePort, AdapterCount: adapterCount, StorageCount: s.config.StorageCount,
		ExtraFlags: map[string][]string{launcher.RoleAdapter: strings.Fields(strings.Join(s.config.AdapterFlags, " "))},
	}
	if s.config.UsesPartitions {
		if s.network, err = newNetwork(); err != nil {
			return err
		}
		var nodes []*launcher.NodeInfo
		config.EditNode = func(node *launcher.NodeInfo) {
			s.network.assignHost(node)
			nodes = append(nodes, node)
			if isLast := node.Name == fmt.Sprintf("%s-%d", launcher.RoleAdapter, adapterCount); isLast && s.network.err == nil {
				s.network.moveNodes(nodes)
			}
		}
	}
	if s.cluster, err = launcher.Start(ctx, config); err != nil {
		return err
	}
	if s.network != nil && s.network.err != nil {
		return s.network.err
	}
	if s.config.FDBClusterFile == "" {
		s.store, err = client.Open(client.Config{LogAddresses: s.getAddresses(launcher.RoleLog)})
	}
	return err
}

func (s *suite) stop() {
	if s.store != nil {
		_ = s.store.Close()
	}
	if s.cluster != nil {
		s.cluster.Kill()
	}
	if s.network != nil {
		s.network.close()
	}
}

func (s *suite) getAddresses(role string) (addresses []string) {
	for _, node := range s.cluster.GetNodes(role) {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

func (s *suite) getPDAddresses() []string { return s.getAddresses(launcher.RolePlacement) }

func (s *suite) printf(format string, arguments ...any) {
	fmt.Fprintf(s.config.Progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

func (s *suite) refillQueue() {
	s.queue = slices.Clone(s.faults)
	s.random.Shuffle(len(s.queue), func(i, j int) { s.queue[i], s.queue[j] = s.queue[j], s.queue[i] })
}

func (s *suite) runSegments(ctx context.Context) error {
	s.refillQueue()
	for remaining := s.config.Duration; ctx.Err() == nil; {
		duration := remaining
		if s.config.Duration <= 0 {
			if len(s.queue) == 0 {
				return nil
			}
			duration = time.Duration(len(s.queue)+1) * (cmp.Or(s.config.HoldTime, (minHoldTime+maxHoldTime)/2) + s.config.GapTime + time.Second)
		} else if remaining <= 0 {
			return nil
		}
		duration = min(duration, maxSegmentDuration)
		if err := s.runSegment(ctx, duration); err != nil {
			return err
		}
		remaining -= duration
	}
	return ctx.Err()
}

// runSegment injects faults during one run of the workloads, then checks the stored data.
func (s *suite) runSegment(ctx context.Context, duration time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	load := s.config.Load
	load.Seed, load.Duration, load.Connect = load.Seed+uint64(s.segmentCount), duration, s.connect
	s.segmentCount++
	var injector sync.WaitGroup
	var results []Result
	load.OnMeasurementStart = func() {
		injector.Go(func() {
			var err error
			if results, err = s.injectFaults(ctx, time.Now().Add(duration)); err != nil {
				cancel(err)
			}
		})
	}
	report, err := workload.Run(ctx, load)
	injector.Wait()
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	s.report.addSegment(report, results, load.Rate)
	s.printf("%s", strings.TrimSpace(report.Format()))
	path := filepath.Join(s.config.DataDirectory, "load-"+report.Start.Format("150405")+".json")
	return cmp.Or(context.Cause(ctx), report.WriteFile(path), s.checkStore(ctx))
}

func (s *suite) connect(ctx context.Context) (*tikv.KVStore, error) {
	store, err := frontend.Connect(ctx, s.getPDAddresses())
	if err == nil {
		store.SetTiKVClient(history.NewLossyClient(store.GetTiKVClient(), s.losesReplies.Load))
	}
	return store, err
}

// injectFaults runs queued faults, one at a time, while the next can end before deadline.
func (s *suite) injectFaults(ctx context.Context, deadline time.Time) (results []Result, err error) {
	for clock.Sleep(ctx, s.config.GapTime) == nil {
		if len(s.queue) == 0 && s.config.Duration > 0 {
			s.refillQueue()
		}
		if len(s.queue) == 0 || len(results) > 0 && time.Until(deadline) < cmp.Or(s.config.HoldTime, maxHoldTime)+s.config.GapTime {
			break
		}
		f := s.queue[0]
		s.queue = s.queue[1:]
		result, err := s.injectFault(ctx, f)
		if errors.Is(err, errInseparableRoles) {
			s.printf("%s is skipped: %v", f.name, err)
			continue
		} else if err != nil {
			return results, fmt.Errorf("fault %s on %s: %w", f.name, result.Node, err)
		}
		s.printf("%s", result.formatProgress())
		results = append(results, result)
	}
	return results, nil
}

// newFaultRandom returns the current fault's own random stream, so that timing does not shift later draws.
func (s *suite) newFaultRandom() *rand.Rand {
	return rand.New(rand.NewPCG(s.config.Load.Seed, uint64(s.report.InjectedCount)))
}

func (s *suite) injectFault(ctx context.Context, f fault) (Result, error) {
	s.report.InjectedCount++
	random := s.newFaultRandom()
	holdTime := cmp.Or(s.config.HoldTime, minHoldTime+time.Duration(random.Int64N(int64(maxHoldTime-minHoldTime))))
	result := Result{Fault: f.name, HoldSeconds: holdTime.Seconds(), AllowsFailures: f.allowsFailures}
	// Targets rotate, so three faults in a row reach the owner of every region.
	node, err := s.selectNode(ctx, f, int(s.config.Load.Seed%adapterCount)+s.report.InjectedCount)
	if err != nil {
		return result, err
	}
	if node != nil {
		result.Node = node.Name
	}
	if f.prepare != nil {
		if err := f.prepare(s, ctx, node); err != nil {
			return result, err
		}
	}
	result.Start = time.Now()
	if err := f.begin(s, ctx, node); err != nil {
		return result, err
	}
	holdContext, cancel := context.WithTimeout(ctx, holdTime)
	defer cancel()
	if (f.targetsLeader || f.role == launcher.RoleAdapter) && !f.keepsRoleWithTarget && s.waitForTakeover(holdContext, node) {
		result.TakeoverSeconds = time.Since(result.Start).Seconds()
	}
	<-holdContext.Done()
	healStart := time.Now()
	if err := f.heal(s, context.WithoutCancel(ctx), node); err != nil {
		return result, err
	}
	err = s.waitUntilHealthy(ctx)
	result.RejoinSeconds, result.LoadAverage = time.Since(healStart).Seconds(), getLoadAverage()
	return result, err
}

// checkStore runs "kvbridge check".
func (s *suite) checkStore(ctx context.Context) error {
	store := connect.Config{FDBClusterFile: s.config.FDBClusterFile, LogAddresses: s.getAddresses(launcher.RoleLog), KeyPrefix: connect.DefaultKeyPrefix}
	output, err := exec.CommandContext(ctx, s.config.Binary, append([]string{"check"}, store.FormatFlags()...)...).CombinedOutput()
	s.printf("check: %s", strings.TrimSpace(string(output)))
	if err != nil {
		return errors.Join(errors.New("kvbridge check failed"), err)
	}
	return nil
}
