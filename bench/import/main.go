// Command import times ImportSST on kvbridge or TiKV, and checks every row afterwards.
//
//	go run ./bench/import --pd ADDRESSES --mib 1024 --value-bytes 1000
//
// It works as import tools do: it splits and scatters one region for each file, sends each file to all
// peers of its region, and ingests it on the leader. The time covers the writes and the ingests of rows
// that are already in memory. With --passes 2, a second set of files falls between the keys of the first.
// Half of each value is random. Use a disposable cluster: the rows remain.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/spf13/pflag"
	"github.com/tikv/client-go/v2/txnkv"
	"go.uber.org/zap/zapcore"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/importclient"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	keyBytes, tablePrefixBytes = 19, 9
	batchBytes                 = 256 << 10
	maxAttempts                = 3
)

var (
	pdAddresses = pflag.StringSlice("pd", nil, "PD addresses of the cluster")
	totalMiB    = pflag.Int("mib", 1024, "keys and values of one pass")
	fileMiB     = pflag.Int("file-mib", 64, "keys and values of one file")
	valueBytes  = pflag.Int("value-bytes", 1000, "length of a value")
	concurrency = pflag.Int("concurrency", 4, "files in progress")
	passCount   = pflag.Int("passes", 1, "sets of files with interleaved keys")
)

type benchmark struct {
	client      *txnkv.Client
	connections map[uint64]*grpc.ClientConn
	// tableID makes the keys of this run new.
	tableID                uint64
	fileCount, rowsPerFile int
}

func main() {
	pflag.Parse()
	if len(*pdAddresses) == 0 || min(*fileMiB, *valueBytes, *concurrency, *passCount) < 1 || *totalMiB < *fileMiB || *valueBytes > *fileMiB<<19 {
		log.Fatal("--pd is required, all sizes must be positive, and a value must fit in a file and a file in --mib")
	}
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	b := &benchmark{connections: map[uint64]*grpc.ClientConn{}, tableID: uint64(time.Now().UnixMilli()),
		fileCount: *totalMiB / *fileMiB, rowsPerFile: *fileMiB << 20 / (keyBytes + *valueBytes)}
	if b.client, err = txnkv.NewClient(*pdAddresses); err != nil {
		return err
	}
	defer b.client.Close()
	if err := b.prepareRegions(ctx); err != nil {
		return err
	}
	for pass := range *passCount {
		if err := b.runPass(ctx, pass); err != nil {
			return err
		}
	}
	return b.forEachFile(func(fileIndex int) error { return b.verifyFile(ctx, fileIndex) })
}

// makeKey returns a row key of TiDB.
func (b *benchmark) makeKey(fileIndex, rowIndex int) []byte {
	key := append(binary.BigEndian.AppendUint64(append(make([]byte, 0, keyBytes), 't'), b.tableID), "_r"...)
	return binary.BigEndian.AppendUint64(key, uint64(fileIndex<<32+rowIndex))
}

func (b *benchmark) makePair(fileIndex, rowIndex int) *import_sstpb.Pair {
	var random rand.PCG
	random.Seed(uint64(fileIndex), uint64(rowIndex))
	value := make([]byte, 0, *valueBytes+16)
	for len(value) < *valueBytes {
		value = append(binary.BigEndian.AppendUint64(value, random.Uint64()), "shipment"...)
	}
	return &import_sstpb.Pair{Key: b.makeKey(fileIndex, rowIndex), Value: value[:*valueBytes]}
}

func (b *benchmark) forEachFile(run func(fileIndex int) error) error {
	var files errgroup.Group
	files.SetLimit(*concurrency)
	for fileIndex := range b.fileCount {
		files.Go(func() error { return run(fileIndex) })
	}
	return files.Wait()
}

func (b *benchmark) prepareRegions(ctx context.Context) error {
	stores, err := b.client.GetPDClient().GetAllStores(ctx)
	for index := 0; index < len(stores) && err == nil; index++ {
		b.connections[stores[index].Id], err = transport.Security{}.DialGRPC(stores[index].Address)
	}
	if err != nil {
		return err
	}
	var bounds [][]byte
	for fileIndex := range b.fileCount + 1 {
		bounds = append(bounds, b.makeKey(fileIndex, 0))
	}
	if _, err := b.client.SplitRegions(ctx, bounds, true, nil); err != nil {
		return err
	}
	// A read waits until each region has a leader, and PD learns of it meanwhile.
	_, err = b.client.GetSnapshot(1).BatchGet(ctx, bounds)
	time.Sleep(time.Second)
	return err
}

func (b *benchmark) runPass(ctx context.Context, pass int) error {
	files := make([][]*import_sstpb.Pair, b.fileCount)
	_ = b.forEachFile(func(fileIndex int) error {
		for index := range b.rowsPerFile {
			files[fileIndex] = append(files[fileIndex], b.makePair(fileIndex, index**passCount+pass))
		}
		return nil
	})
	commitTS, err := b.client.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	ingestTimes, startTime := make([]time.Duration, b.fileCount), time.Now()
	if err := b.forEachFile(func(fileIndex int) (err error) {
		for attempt := 1; ; attempt++ {
			if ingestTimes[fileIndex], err = b.importFile(ctx, files[fileIndex], commitTS); err == nil || attempt == maxAttempts {
				return err
			}
			log.Printf("file %d is sent again: %v", fileIndex, err)
			time.Sleep(200 * time.Millisecond)
		}
	}); err != nil {
		return err
	}
	seconds, rowCount := time.Since(startTime).Seconds(), float64(b.fileCount*b.rowsPerFile)
	slices.Sort(ingestTimes)
	fmt.Printf("prefix=%x pass=%d mib=%d value_bytes=%d seconds=%.2f mb_per_s=%.0f rows_per_s=%.0f ingest_median_ms=%d ingest_max_ms=%d\n",
		b.makeKey(0, 0)[:tablePrefixBytes], pass+1, *totalMiB, *valueBytes, seconds, rowCount*float64(keyBytes+*valueBytes)/1e6/seconds, rowCount/seconds,
		ingestTimes[b.fileCount/2].Milliseconds(), ingestTimes[b.fileCount-1].Milliseconds())
	return nil
}

// importFile returns the duration of MultiIngest.
func (b *benchmark) importFile(ctx context.Context, pairs []*import_sstpb.Pair, commitTS uint64) (time.Duration, error) {
	region, err := b.client.GetPDClient().GetRegion(ctx, pairs[0].Key)
	if err != nil {
		return 0, err
	} else if region.Leader.GetStoreId() == 0 {
		return 0, errors.New("the region has no leader")
	}
	var peers []*grpc.ClientConn
	for _, peer := range region.Meta.Peers {
		peers = append(peers, b.connections[peer.StoreId])
	}
	// This PD client returns plain bounds.
	meta := importclient.NewMeta(region.Meta)
	meta.Range.Start, meta.Range.End = topology.EncodeKey(pairs[0].Key), topology.EncodeKey(pairs[len(pairs)-1].Key)
	writer := importclient.OpenWriter(ctx, peers, meta, false)
	for batch := range slices.Chunk(pairs, 1+batchBytes/(keyBytes+*valueBytes)) {
		writer.SendPairs(commitTS, batch...)
	}
	metas, err := writer.Close()
	if err != nil {
		return 0, err
	}
	startTime := time.Now()
	for request := (&import_sstpb.MultiIngestRequest{Ssts: metas}); ; {
		request.Context = &kvrpcpb.Context{RegionId: region.Meta.Id, RegionEpoch: region.Meta.RegionEpoch, Peer: region.Leader}
		response, err := import_sstpb.NewImportSSTClient(b.connections[region.Leader.StoreId]).MultiIngest(ctx, request)
		switch refusal := response.GetError(); {
		case refusal == nil:
			return time.Since(startTime), err
		case refusal.NotLeader.GetLeader() != nil:
			region.Leader = refusal.NotLeader.Leader
		case refusal.ServerIsBusy == nil:
			return 0, errors.New(refusal.Message)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (b *benchmark) verifyFile(ctx context.Context, fileIndex int) error {
	timestamp, err := b.client.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	snapshot := b.client.GetSnapshot(timestamp)
	snapshot.SetScanBatchSize(2 + (4<<20)/(100+*valueBytes))
	rows, err := snapshot.Iter(b.makeKey(fileIndex, 0), b.makeKey(fileIndex+1, 0))
	rowCount := 0
	for ; err == nil && rows.Valid(); err = rows.Next() {
		if expected := b.makePair(fileIndex, rowCount); !bytes.Equal(rows.Key(), expected.Key) || !bytes.Equal(rows.Value(), expected.Value) {
			return fmt.Errorf("row %d of file %d is wrong", rowCount, fileIndex)
		}
		rowCount++
	}
	if expectedCount := b.rowsPerFile * *passCount; err == nil && rowCount != expectedCount {
		return fmt.Errorf("file %d has %d rows, expected %d", fileIndex, rowCount, expectedCount)
	}
	return err
}
