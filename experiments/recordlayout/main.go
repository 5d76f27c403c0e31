// Command recordlayout compares the production record layout, a head and a
// history, with TiKV's single version space. journal/record-layout.md has the results.
//
//	go run ./experiments/recordlayout --log-addresses A,B,C --store-pids 1,2,3
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
)

// settleTime lets the loaded data leave the store's in-memory version window.
const settleTime = 7 * time.Second

var (
	runCount      = pflag.Int("runs", 3, "runs of each layout, alternately")
	sessionCount  = pflag.Uint8("sessions", 8, "concurrent sessions, each with its own keys")
	shipmentCount = pflag.Uint16("shipments", 4000, "shipments of each session; each brings 7 more keys")
	storePIDs     = pflag.IntSlice("store-pids", nil, "local store processes whose CPU time is reported")
)

func main() {
	var store connect.Config
	store.AddFlags(pflag.CommandLine)
	pflag.Parse()
	if *sessionCount == 0 || *shipmentCount < 2 {
		log.Fatal("--sessions must be at least 1 and --shipments at least 2")
	}
	store.KeyPrefix = fmt.Sprintf("layout%08x/", rand.Uint32())
	ctx := context.Background()
	db, err := store.Open(ctx, transport.Security{})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("layout|phase|round trips|point queries|range queries|read bytes|mutations|written bytes|latency us|client CPU us|store CPU us")
	for range *runCount {
		seed := rand.Uint64()
		for _, kind := range layoutKinds {
			if err := errors.Join(runLayout(ctx, db, kind, seed), clearStore(ctx, db)); err != nil {
				log.Fatalf("layout %s, seed %d: %v", kind.name, seed, err)
			}
		}
	}
}

func clearStore(ctx context.Context, db kv.DB) error {
	_, err := kv.Transact(ctx, db, kv.TransactOptions{RetryUnknown: true}, func(tx *kv.Transaction) error {
		tx.ClearRange(kv.PrefixRange(nil))
		return nil
	})
	return err
}

func runConcurrently(drivers []*driver, run func(*driver) error) error {
	var group errgroup.Group
	for _, d := range drivers {
		group.Go(func() error { return run(d) })
	}
	return group.Wait()
}

func runLayout(ctx context.Context, db kv.DB, kind layoutKind, seed uint64) error {
	var drivers []*driver
	for index := range *sessionCount {
		s, err := newSession(ctx, prefixkv.Wrap(db, []byte{'s', index}), kind, seed+uint64(index))
		if err != nil {
			return err
		}
		drivers = append(drivers, newDriver(s, int64(*shipmentCount)))
	}
	if err := runConcurrently(drivers, func(d *driver) error { return errors.Join(d.load(), d.loadDeepRows()) }); err != nil {
		return err
	}
	time.Sleep(settleTime)
	for _, p := range phases {
		if err := measurePhase(drivers, kind, p); err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
	}
	return nil
}

// measurePhase prints the cost of one operation. The store operations are the first session's.
func measurePhase(drivers []*driver, kind layoutKind, p phase) error {
	startTime, clientCPU, storeCPU := time.Now(), readCPUSeconds(os.Getpid()), readCPUSeconds(*storePIDs...)
	if err := runConcurrently(drivers, func(d *driver) error { return d.runPhase(p) }); err != nil {
		return err
	}
	count, cost := float64(p.operationCount), drivers[0].cost
	fmt.Printf("%s|%s", kind.name, p.name)
	for _, total := range []int{cost.roundTrips, cost.pointQueries, cost.rangeQueries, cost.readBytes, cost.mutations, cost.writtenBytes} {
		fmt.Printf("|%.2f", float64(total)/count)
	}
	scale := 1e6 / count / float64(len(drivers))
	fmt.Printf("|%.1f|%.1f|%.1f\n", time.Since(startTime).Seconds()*1e6/count,
		(readCPUSeconds(os.Getpid())-clientCPU)*scale, (readCPUSeconds(*storePIDs...)-storeCPU)*scale)
	return nil
}

func readCPUSeconds(processIDs ...int) (seconds float64) {
	for _, processID := range processIDs {
		var stat procfs.ProcStat
		process, err := procfs.NewProc(processID)
		if err == nil {
			stat, err = process.Stat()
		}
		if err != nil {
			log.Fatalf("read the CPU time of process %d: %v", processID, err)
		}
		seconds += stat.CPUTime()
	}
	return seconds
}
