// Command packedrows measures what layouts of freight's rows cost on FoundationDB. It reads case
// names from standard input, one a line, and prints each one's counters divided by its operations.
// "NAME*N" measures N consecutive runs. The first case must be import. Every read is checked.
// See run.sh and journal/packed-rows.md.
package main

import (
	"bufio"
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// drainDuration covers the 5 s after which storage writes a commit to its disk.
const drainDuration = 7 * time.Second

func parseFlags() (config *modelConfig, directory string) {
	config = &modelConfig{}
	narrow := &config.narrow
	flag.StringVar(&directory, "cluster-directory", "", "directory of bench/foundationdb-cluster.sh with an empty, disposable cluster")
	flag.StringVar(&narrow.name, "layout", "keys", "keys, interleaved, separate, runs or resident")
	flag.StringVar(&narrow.lookup, "lookup", "seek", "point read of interleaved and separate: seek, index, filter or filter-seek")
	flag.IntVar(&narrow.blockBytes, "block-bytes", 3900, "largest stored size of a block")
	flag.IntVar(&narrow.spanBlockCount, "span-blocks", 16, "blocks that interleaved and separate merge together")
	flag.IntVar(&narrow.fanout, "fanout", 0, "runs of one level that are merged; 0 merges runs only into the base")
	flag.Float64Var(&narrow.mergeShare, "share", 0.25, "deltas for each row of the base that start a merge")
	wideName := flag.String("wide-layout", "", "-layout for shipments, if it differs")
	wideShare := flag.Float64("wide-share", 0, "-share for shipments, if it differs")
	flag.IntVar(&config.rowCount, "rows", 2_500_000, "initial rows")
	flag.IntVar(&config.regionBytes, "region-bytes", 8<<20, "uncompressed size of a region")
	flag.IntVar(&config.sweepTransactions, "sweep", 90_000, "transactions in one sweep of checkpoints")
	flag.IntVar(&config.transactionRate, "rate", 6000, "transactions a second")
	flag.Float64Var(&config.commitShare, "commits", 0.22, "commits of log records for each transaction, from 0.02")
	flag.Float64Var(&config.readShare, "reads", 0.6, "store reads for each transaction; one of three copies serves 0.2")
	flag.IntVar(&config.readerCount, "readers", 8, "concurrent readers of a read case")
	flag.DurationVar(&config.readDuration, "read-duration", 2*time.Second, "duration of a read case")
	flag.Uint64Var(&config.seed, "seed", 1, "seed of the writes")
	flag.Parse()
	config.wide = *narrow
	config.wide.name, config.wide.mergeShare = cmp.Or(*wideName, narrow.name), cmp.Or(*wideShare, narrow.mergeShare)
	return config, directory
}

func measureCase(m *model, classes map[int]string, line string) error {
	name, repeatText, _ := strings.Cut(line, "*")
	repeatCount, err := strconv.Atoi(cmp.Or(repeatText, "1"))
	selected, isKnown := benchmarkCases[name]
	if err != nil || !isKnown || m.sweep == 0 && name != "import" {
		return fmt.Errorf("case is %q, expected import first and then one of %v", line, slices.Sorted(maps.Keys(benchmarkCases)))
	}
	before, err := readCounters(m.store, classes)
	startTime, operationCount := time.Now(), 0
	for ; repeatCount > 0 && err == nil; repeatCount-- {
		var count int
		count, err = selected.run(m)
		operationCount += count
	}
	if err != nil {
		return fmt.Errorf("case %s: %w", line, err)
	}
	report := fmt.Sprintf("case=%s operations=%d seconds=%.2f", line, operationCount, time.Since(startTime).Seconds())
	if selected.isWrite {
		// Storage can lag. A read of the last commit waits for it.
		if err := m.store.waitUntilApplied(); err != nil {
			return err
		}
		report += fmt.Sprintf(" applied_seconds=%.2f", time.Since(startTime).Seconds())
		if err := m.store.advanceVersions(drainDuration); err != nil {
			return err
		}
	}
	after, err := readCounters(m.store, classes)
	for _, counter := range slices.Sorted(maps.Keys(after)) {
		if value := (after[counter] - before[counter]) / float64(operationCount); value != 0 {
			report += fmt.Sprintf(" %s=%.4g", counter, value)
		}
	}
	rowBytes := int64(0)
	for _, prefix := range []byte("bhr") {
		size, sizeErr := m.store.db.EstimateSize(context.Background(), kv.PrefixRange([]byte{prefix}))
		rowBytes, err = rowBytes+size, cmp.Or(err, sizeErr)
	}
	fmt.Printf("%s%s table_mb=%d\n", report, m.latencies.takeSummary(), rowBytes/1e6)
	return err
}

func (s *store) waitUntilApplied() error {
	return s.runWithRetries(func() error {
		version, err := s.db.GetReadVersion(context.Background(), kv.PriorityImmediate)
		if err == nil {
			_, _, err = kv.ReadKey(context.Background(), s.db, version, headPrefix)
		}
		return err
	})
}

// advanceVersions commits four times a second. An idle cluster would advance storage's durable version only every 2 s.
func (s *store) advanceVersions(duration time.Duration) (err error) {
	for deadline := time.Now().Add(duration); err == nil && time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		_, err = s.commitSteps([]kv.Mutation{{Key: []byte("tick")}})
	}
	return err
}

func runCases(config *modelConfig, directory string) error {
	classes, err := readProcessClasses(directory)
	if err != nil {
		return err
	}
	db, err := openStore(filepath.Join(directory, "fdb.cluster"))
	if err != nil {
		return err
	}
	m := &model{modelConfig: config, generator: newGenerator(int64(config.rowCount), config.seed), store: &store{db: db}}
	go m.store.refreshAgedVersion(context.Background())
	for m.store.agedVersion.Load() == 0 {
		time.Sleep(50 * time.Millisecond)
	}
	input := bufio.NewScanner(os.Stdin)
	for err == nil && input.Scan() {
		err = measureCase(m, classes, input.Text())
	}
	return cmp.Or(err, input.Err())
}

func main() {
	if err := runCases(parseFlags()); err != nil {
		log.Fatal(err)
	}
}
