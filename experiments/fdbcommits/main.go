//go:build fdb

// Command fdbcommits sends FoundationDB only the commit logs of three adapters, and a few reads at
// fresh versions. The byte rate is fixed, so its runs show what the count and the timing
// of commits cost. See run.sh and journal/asynchronous-store-calls.md.
package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb"
)

const (
	writerCount = 3
	// writerByteRate is an adapter's share of about 6,000 freight transactions a second.
	writerByteRate = 1_500_000
	readInterval   = 20 * time.Millisecond
)

var (
	clusterFile = flag.String("cluster-file", "", "cluster file of a disposable cluster")
	interval    = flag.Duration("interval", 1500*time.Microsecond, "time between a writer's commits")
	isAligned   = flag.Bool("aligned", false, "all writers commit at the same times")
	duration    = flag.Duration("duration", 10*time.Second, "length of the run")
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// sendPeriodically returns the sorted latencies. It sleeps in the kernel, because Go's timers are coarser.
func sendPeriodically(startTime time.Time, period time.Duration, sendRequest func(sequence int) error) []time.Duration {
	var group sync.WaitGroup
	latencies := make([]time.Duration, *duration/period)
	for sequence := range latencies {
		for sendTime := startTime.Add(time.Duration(sequence) * period); time.Until(sendTime) > 0; {
			_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(time.Until(sendTime)))), nil)
		}
		group.Go(func() {
			sendTime := time.Now()
			exitOnError(sendRequest(sequence))
			latencies[sequence] = time.Since(sendTime)
		})
	}
	group.Wait()
	slices.Sort(latencies)
	return latencies
}

func printLatencies(name string, sorted []time.Duration) {
	fmt.Printf("%s=%.1f/%.1f\n", name, sorted[len(sorted)/2].Seconds()*1000, sorted[len(sorted)*99/100].Seconds()*1000)
}

func makeKey(writer, sequence int) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(writer)}, uint64(sequence))
}

func main() {
	flag.Parse()
	ctx := context.Background()
	db, err := fdb.Open(ctx, fdb.Config{ClusterFile: *clusterFile, ThreadCount: 2})
	exitOnError(err)
	var readVersion atomic.Int64
	readFreshVersion := func(int) error {
		version, err := db.GetReadVersion(ctx, kv.PriorityImmediate)
		if err == nil {
			readVersion.Store(int64(version))
			_, _, err = kv.ReadKey(ctx, db, version, makeKey(writerCount, 0))
		}
		return err
	}
	exitOnError(readFreshVersion(0))
	record, startTime := make([]byte, int(writerByteRate*interval.Seconds())), time.Now()
	rand.Read(record)
	var writers sync.WaitGroup
	for writer := range writerCount {
		offset := time.Duration(writer) * *interval / writerCount
		if *isAligned {
			offset = 0
		}
		writers.Go(func() {
			latencies := sendPeriodically(startTime.Add(offset), *interval, func(sequence int) error {
				mutations := []kv.Mutation{{Key: makeKey(writer, sequence), Value: record}, {Key: []byte{'m', byte(writer)}}}
				if countPerSecond := int(time.Second / *interval); sequence%(countPerSecond/4) == 0 {
					mutations = append(mutations, kv.Mutation{Type: kv.ClearRange, Key: makeKey(writer, 0), Value: makeKey(writer, max(sequence-6*countPerSecond, 0))})
				}
				_, err := db.Commit(ctx, &kv.Commit{ReadVersion: kv.Version(readVersion.Load()), Mutations: mutations})
				return err
			})
			if writer == 0 {
				printLatencies("commit", latencies)
			}
		})
	}
	printLatencies("fresh_read", sendPeriodically(startTime, readInterval+time.Millisecond/7, readFreshVersion))
	writers.Wait()
}
