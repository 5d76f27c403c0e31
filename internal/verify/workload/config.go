package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"github.com/tikv/client-go/v2/tikv"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/workload/freight"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

// The phases of a run.
const (
	PhaseAll   = "all"
	PhaseLoad  = "load"
	PhaseRun   = "run"
	PhaseCheck = "check"
)

// The ways to send range reads.
const (
	RangeReadsScan        = "scan"
	RangeReadsCoprocessor = "coprocessor"
)

const (
	maxRowCount      = 50_000_000_000
	maxRate          = 10_000_000
	maxFrontendCount = 1000
	maxSessionCount  = 100_000
	maxRegionCount   = 2_000_000

	closedLoopSessionCount = 16
	openLoopSessionCount   = 512
)

// Config describes a run. AddFlags documents its fields.
type Config struct {
	PDAddresses []string
	Security    transport.Security
	// Workloads run at the same time. The first supplies the headline figures.
	Workloads     []string
	Phase         string
	RowCount      int64
	Duration      time.Duration
	WarmUp        time.Duration
	Rate          float64
	FrontendCount int
	FirstFrontend int
	SessionCount  int
	Seed          uint64
	StartAt       int64
	Mix           string
	RangeReads    string
	RegionCount   int
	Stress        StressConfig

	LockWaitTimeout time.Duration
	GCInterval      time.Duration
	GCLifeTime      time.Duration
	SplitInterval   time.Duration
	MoveInterval    time.Duration

	// Progress receives the progress display.
	Progress io.Writer
	// Connect, if set, opens each front end's client in place of PDAddresses.
	Connect func(context.Context) (*tikv.KVStore, error)
	// OnMeasurementStart, if set, is called at the end of the warm-up. The one-time
	// workloads start when it returns, and the measurement does not end before that.
	OnMeasurementStart func()
	// MonitorServers, if set, returns the servers' usage from its call to the end of its context.
	MonitorServers func(context.Context) map[string]float64
}

// NewConfig returns the defaults, with a new seed.
func NewConfig() Config {
	return Config{
		Workloads: []string{"freight"}, Phase: PhaseAll, Mix: freight.StandardMix, RangeReads: RangeReadsScan,
		Duration: 30 * time.Second, WarmUp: 3 * time.Second, FrontendCount: 4, LockWaitTimeout: frontend.DefaultLockWaitTimeout,
		Seed: uint64(rand.Uint32()), GCLifeTime: 10 * time.Minute, Progress: io.Discard, Stress: newStressConfig(),
	}
}

// AddFlags registers the flags of the load command.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&c.PDAddresses, "pd", nil, "placement addresses (HOST:PORT,...)")
	flags.StringSliceVar(&c.Workloads, "workload", c.Workloads, "workloads to run at the same time; the first supplies the last line's rate and latency")
	flags.Int64Var(&c.RowCount, "rows", 0, "initial rows (default: as last loaded, or the workload's own default)")
	flags.DurationVar(&c.Duration, "duration", c.Duration, "length of the measurement; it is extended until every one-time workload has ended")
	flags.DurationVar(&c.WarmUp, "warm-up", c.WarmUp, "unmeasured time before the measurement")
	flags.Float64Var(&c.Rate, "rate", 0, "open-loop transactions a second of this process (default: closed loop)")
	flags.IntVar(&c.FrontendCount, "frontends", c.FrontendCount, "SQL front ends, each with its own client")
	flags.IntVar(&c.SessionCount, "sessions", 0, fmt.Sprintf("concurrent transactions of each front end (default %d, or up to %d with --rate)", closedLoopSessionCount, openLoopSessionCount))
	flags.Uint64Var(&c.Seed, "seed", c.Seed, "random seed")
	flags.Lookup("seed").DefValue = "new for each run"
	flags.StringVar(&c.Phase, "phase", c.Phase, "all, or only one of load, run and check")
	flags.IntVar(&c.FirstFrontend, "first-frontend", 0, "number of this process's first front end, when a run is spread over machines")
	flags.Int64Var(&c.StartAt, "start-at", 0, "Unix time at which the warm-up starts, to align machines")
	flags.StringVar(&c.Mix, "mix", c.Mix, "shares and key skew of freight's transactions: standard or month-end")
	flags.StringVar(&c.RangeReads, "range-reads", c.RangeReads, "send freight's range reads as scan or coprocessor requests")
	flags.IntVar(&c.RegionCount, "regions", 0, "split the first workload's data into at least this many regions after loading")
	flags.DurationVar(&c.LockWaitTimeout, "lock-wait-timeout", c.LockWaitTimeout, "time for which a statement waits for locks, as TiDB's innodb_lock_wait_timeout")
	flags.DurationVar(&c.GCInterval, "gc-interval", 0, "advance the GC safe point this often (default: never)")
	flags.DurationVar(&c.GCLifeTime, "gc-life-time", c.GCLifeTime, "age of the GC safe point")
	flags.DurationVar(&c.SplitInterval, "split-interval", 0, "split a region of the workloads' data this often (default: never)")
	flags.DurationVar(&c.MoveInterval, "move-interval", 0, "move the leader of a region of the workloads' data this often (default: never)")
	c.Stress.addFlags(flags)
	c.Security.AddClientFlags(flags)
}

// Validate checks every setting that does not depend on the cluster.
func (c *Config) Validate() error {
	err := cmp.Or(
		c.validateWorkloads(),
		checkChoice("phase", c.Phase, PhaseAll, PhaseLoad, PhaseRun, PhaseCheck),
		checkChoice("mix", c.Mix, slices.Sorted(maps.Keys(freight.Mixes))...),
		checkChoice("range-reads", c.RangeReads, RangeReadsScan, RangeReadsCoprocessor),
		checkRange("rate", c.Rate, 0, maxRate),
		checkRange("frontends", c.FrontendCount, 1, maxFrontendCount),
		checkRange("first-frontend", c.FirstFrontend, 0, 1_000_000),
		checkRange("sessions", c.SessionCount, 0, maxSessionCount),
		checkRange("regions", c.RegionCount, 0, maxRegionCount),
		checkRange("duration", c.Duration, time.Millisecond, maxDuration),
		checkRange("warm-up", c.WarmUp, 0, maxDuration),
		checkRange("lock-wait-timeout", c.LockWaitTimeout, time.Second, time.Hour),
		checkRange("gc-interval", c.GCInterval, 0, maxDuration),
		checkRange("gc-life-time", c.GCLifeTime, time.Second, maxDuration),
		checkRange("split-interval", c.SplitInterval, 0, maxDuration),
		checkRange("move-interval", c.MoveInterval, 0, maxDuration),
		c.Stress.validate(),
		c.Security.Validate(),
	)
	if err != nil {
		return err
	}
	for _, address := range c.PDAddresses {
		if _, _, err := net.SplitHostPort(strings.TrimPrefix(address, c.Security.URLScheme()+"://")); err != nil {
			return fmt.Errorf("--pd has %q, expected HOST:PORT", address)
		}
	}
	return nil
}

// maxDuration bounds a run, whose timeline takes about 1 KB a second for each workload.
const maxDuration = 7 * 24 * time.Hour

func (c *Config) validateWorkloads() error {
	if len(c.Workloads) == 0 {
		return errors.New("--workload is empty")
	}
	for i, name := range c.Workloads {
		if err := checkChoice("workload", name, getWorkloadNames()...); err != nil {
			return err
		}
		d := findDefinition(name)
		switch {
		case slices.Contains(c.Workloads[:i], name):
			return fmt.Errorf("--workload lists %s twice", name)
		case !d.isPersistent() && (c.Phase == PhaseLoad || c.Phase == PhaseCheck):
			return fmt.Errorf("--phase %s does not apply to %s, which loads and checks temporary tables in each run", c.Phase, name)
		case d.isPersistent() && c.RowCount != 0:
			if err := checkRange("rows", c.RowCount, d.minRowCount, maxRowCount); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkChoice(flag, value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("--%s is %q, expected one of %s", flag, value, strings.Join(choices, ", "))
	}
	return nil
}

func checkRange[T int | int64 | float64 | time.Duration](flag string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("--%s is %v, expected %v to %v", flag, value, minimum, maximum)
}
