package command

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/verify/model"
	"github.com/parvane/kvbridge/internal/verify/trace"
)

var (
	firstSeed  = flag.Uint64("first-seed", 0, "first seed of the differential test")
	shrinkTime = flag.Duration("shrink-time", 10*time.Second, "time limit for shrinking a failing trace")
	seedCount  = flag.Uint64("seed-count", 700, "number of traces in the differential test")
)

// directCluster implements trace.Cluster on one Service, without a network.
type directCluster struct {
	*fixture
	methods            map[reflect.Type]reflect.Value
	hasIssuedTimestamp bool
}

func newDirectCluster(t testing.TB) *directCluster {
	cluster := &directCluster{fixture: newFixture(t), methods: map[reflect.Type]reflect.Value{}}
	cluster.ignoreTimestampJumps()
	for _, method := range reflect.ValueOf(cluster.Service).Methods() {
		if method.Type().NumIn() == 2 {
			cluster.methods[method.Type().In(1)] = method
		}
	}
	return cluster
}

// GetTimestamp advances the clock, so that the replayer hardly waits for it.
// The steps after the first are too short to pass the section's timestamps.
func (c *directCluster) GetTimestamp(context.Context) (uint64, error) {
	step := time.Second
	if !c.hasIssuedTimestamp {
		step, c.hasIssuedTimestamp = time.Minute, true
	}
	return c.lastTS.Add(oracle.ComposeTS(step.Milliseconds(), 0)), nil
}

func (c *directCluster) ScanRegions(_ context.Context, start, end []byte) (regions []model.Region, err error) {
	rawStart, startErr := topology.DecodeKey(start)
	rawEnd, endErr := topology.DecodeKey(end)
	for _, record := range c.config.Regions.ListOwnedRegions(rawStart, rawEnd) {
		regions = append(regions, model.Region{Meta: record.Meta(), Leader: record.Leader()})
	}
	return regions, errors.Join(startErr, endErr)
}

func (c *directCluster) ListStores(context.Context) ([]uint64, error) {
	return []uint64{c.config.Regions.StoreID()}, nil
}

func (c *directCluster) Send(ctx context.Context, _ uint64, request proto.Message, _ trace.Transport) (proto.Message, error) {
	results := c.methods[reflect.TypeOf(request)].Call([]reflect.Value{reflect.ValueOf(ctx), reflect.ValueOf(request)})
	err, _ := results[1].Interface().(error)
	return results[0].Interface().(proto.Message), err
}

func (c *directCluster) TransferLeader(context.Context, uint64, uint64) error {
	return errors.ErrUnsupported
}

func (c *directCluster) SetSafePoint(context.Context, uint64) error {
	return errors.ErrUnsupported
}

func replayExactly(t *testing.T, cluster trace.Cluster, steps trace.Trace) error {
	options := trace.Options{IsExact: true, SendsInvalid: true, RetryTimeout: time.Second}
	return trace.NewReplayer(cluster, options).Replay(t.Context(), steps)
}

// TestRulesMatchModel isolates the rules from routing and transport, and shrinks
// a trace that fails.
func TestRulesMatchModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed_%d", seed), func(t *testing.T) {
			t.Parallel()
			steps := trace.Generate(seed, trace.GeneratorOptions{HasLockWaits: true, HasInvalidRequests: true})
			// On a virtual clock lock waits cost no time and never race with their timeout.
			replay := func(steps trace.Trace) (err error) {
				synctest.Test(t, func(t *testing.T) { err = replayExactly(t, newDirectCluster(t), steps) })
				return err
			}
			err := replay(steps)
			if original, isMismatch := errors.AsType[*trace.Mismatch](err); isMismatch {
				ctx, cancel := context.WithTimeout(t.Context(), *shrinkTime)
				defer cancel()
				steps = trace.Shrink(ctx, steps[:original.Index+1], func(candidate trace.Trace) bool {
					mismatch, isMismatch := errors.AsType[*trace.Mismatch](replay(candidate))
					return isMismatch && mismatch.Step.Op == original.Step.Op
				})
				t.Fatalf("mismatch at %v\nafter shrinking: %v\n%s", original, replay(steps), steps)
			}
			require.NoError(t, err)
		})
	}
}
