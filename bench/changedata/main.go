// Command changedata subscribes to all keys of kvbridge or TiKV from the current timestamp, and measures the feed.
//
//	go run ./bench/changedata --pd 127.0.0.1:2379 --warm-up 10s --duration 60s
//
// It prints the time until every region was scanned. Then, for --duration, it samples the age of the least resolved
// timestamp and counts the rows. It holds no safe point and resolves no locks.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/cdcclient"
)

const sampleInterval = 20 * time.Millisecond

func main() {
	addresses := flag.String("pd", "127.0.0.1:2379", "placement's addresses, separated by commas")
	warmUp := flag.Duration("warm-up", 10*time.Second, "unmeasured time after the start")
	duration := flag.Duration("duration", time.Minute, "measured time")
	age := flag.Duration("checkpoint-age", 0, "how far the checkpoint precedes the start")
	flag.Parse()
	startTime, ctx := time.Now(), context.Background()
	client, err := txnkv.NewClient(strings.Split(*addresses, ","))
	if err != nil {
		log.Fatal(err)
	}
	startTS, err := client.GetTimestamp(ctx)
	if err != nil {
		log.Fatal(err)
	}
	var rowCount, byteCount, errorCount atomic.Int64
	subscriber := cdcclient.NewSubscriber(cdcclient.Config{
		Placement: client.GetPDClient(), CheckpointTS: startTS - oracle.ComposeTS(age.Milliseconds(), 0), AssemblesRows: true,
		OnRow: func(_ context.Context, row *cdcpb.Event_Row) error {
			rowCount.Add(1)
			byteCount.Add(int64(len(row.Key) + len(row.Value) + len(row.OldValue)))
			return nil
		},
		OnRegionError: func(span mvcc.Span, failure *cdcpb.Error) {
			errorCount.Add(1)
			log.Printf("subscription from %x has ended: %.80s", span.Start, failure)
		},
	})
	go func() { log.Fatal(subscriber.Run(ctx)) }()
	for isScanned := false; !isScanned; time.Sleep(sampleInterval) {
		isScanned = true
		subscriber.VisitRanges(func(current cdcclient.Range) { isScanned = isScanned && current.IsInitialized })
	}
	fmt.Printf("feed_scan_seconds=%.2f feed_scan_rows=%d ", time.Since(startTime).Seconds(), rowCount.Load())

	time.Sleep(time.Until(startTime.Add(*warmUp)))
	rowCount.Store(0)
	byteCount.Store(0)
	var lags []time.Duration
	for deadline := time.Now().Add(*duration); len(lags) == 0 || time.Now().Before(deadline); time.Sleep(sampleInterval) {
		// Placement's clock is assumed to be this machine's.
		lags = append(lags, time.Since(oracle.GetTimeFromTS(subscriber.GetResolvedTS())))
	}
	slices.Sort(lags)
	fmt.Printf("feed_rows_per_second=%.0f feed_mb_per_second=%.1f feed_lag_p50_ms=%d feed_lag_max_ms=%d feed_region_errors=%d\n",
		float64(rowCount.Load())/duration.Seconds(), float64(byteCount.Load())/1e6/duration.Seconds(),
		lags[len(lags)/2].Milliseconds(), lags[len(lags)-1].Milliseconds(), errorCount.Load())
}
