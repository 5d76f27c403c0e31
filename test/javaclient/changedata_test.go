package javaclient

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const keysPerRange = 50

// rangeBounds are the regions' bounds. The Java client fails on a region without a start key.
var rangeBounds = []string{"a", "b", "c", "d"}

func formatKey(rangeIndex, keyIndex int) string { return fmt.Sprint(rangeBounds[rangeIndex], keyIndex) }

// runWriter commits in one phase, asynchronously and in two phases until ctx ends. The stored versions say which commits succeeded.
func runWriter(ctx context.Context, client *txnkv.Client, random *rand.Rand) {
	for clock.Sleep(ctx, 10*time.Millisecond) == nil {
		transaction, err := client.Begin()
		if err != nil {
			continue
		}
		transaction.SetEnable1PC(random.IntN(2) == 0)
		transaction.SetEnableAsyncCommit(random.IntN(2) == 0)
		for range 1 + random.IntN(3) {
			key := []byte(formatKey(random.IntN(len(rangeBounds)-1), random.IntN(keysPerRange)))
			if repeatCount := []int{0, 1, 1, 1, 1, 20, 20, 1000}[random.IntN(8)]; repeatCount == 0 {
				_ = transaction.Delete(key)
			} else {
				_ = transaction.Set(key, []byte(strings.Repeat(fmt.Sprint(transaction.StartTS()), repeatCount)))
			}
		}
		_ = transaction.Commit(context.WithoutCancel(ctx))
	}
}

// listStoredRows returns the lines that ChangeDataCheck must print for the versions above checkpointTS.
func listStoredRows(t *testing.T, client *txnkv.Client, checkpointTS uint64) (lines []string) {
	for index := range (len(rangeBounds) - 1) * keysPerRange {
		key := []byte(formatKey(index/keysPerRange, index%keysPerRange))
		info := testcluster.SendRequest(t.Context(), t, client, key, tikvrpc.CmdMvccGetByKey, &kvrpcpb.MvccGetByKeyRequest{Key: key}).(*kvrpcpb.MvccGetByKeyResponse).Info
		oldValue := "0:0"
		for _, write := range slices.Backward(info.Writes) {
			data, operation := write.ShortValue, map[kvrpcpb.Op]string{kvrpcpb.Op_Put: "PUT", kvrpcpb.Op_Del: "DELETE"}[write.Type]
			if operation == "" {
				continue
			} else if index := slices.IndexFunc(info.Values, func(value *kvrpcpb.MvccValue) bool { return value.StartTs == write.StartTs }); index >= 0 {
				data = info.Values[index].Value
			}
			value := fmt.Sprintf("%d:%d", len(data), crc32.ChecksumIEEE(data))
			if write.CommitTs > checkpointTS {
				lines = append(lines, fmt.Sprintf("row %s %d COMMITTED %s %s %s", key, write.CommitTs, operation, value, oldValue))
			}
			oldValue = value
		}
	}
	return lines
}

// runChangeDataCheck calls disturb beside the writers, and returns how often the program has restarted a client.
func runChangeDataCheck(t *testing.T, disturb func(*launcher.Cluster)) (restartCount int) {
	c := startCluster(t)
	client, err := txnkv.NewClient(c.GetPDAddresses())
	require.NoError(t, err)
	defer client.Close()
	getTimestamp := func() uint64 {
		timestamp, err := client.GetTimestamp(t.Context())
		require.NoError(t, err)
		return timestamp
	}
	postToPlacement(t, client.GetPDClient(), "schedulers/all", `{"delay": 3600}`)
	for _, bound := range rangeBounds {
		_, err := client.SplitRegions(t.Context(), [][]byte{[]byte(bound)}, false, nil)
		require.NoError(t, err)
	}
	writing, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for seed := range uint64(4) {
		writers.Go(func() { runWriter(writing, client, rand.New(rand.NewPCG(seed, 0))) })
	}
	time.Sleep(time.Second)
	checkpointTS := getTimestamp()
	program := startProgram(t, "pom-change-data.xml", append([]string{"ChangeDataCheck.java", strings.Join(c.GetPDAddresses(), ","), fmt.Sprint(checkpointTS)}, rangeBounds...)...)

	var leastResolvedTS atomic.Uint64
	var reader sync.WaitGroup
	received := map[string]bool{}
	reader.Go(func() {
		resolved := slices.Repeat([]uint64{checkpointTS}, len(rangeBounds)-1)
		for program.lines.Scan() {
			fields := strings.Fields(program.lines.Text())
			rangeIndex := slices.Index(rangeBounds, fields[1][:1])
			switch timestamp, _ := strconv.ParseUint(fields[2], 10, 64); fields[0] {
			case "restart":
				restartCount++
				t.Log(program.lines.Text())
			case "resolved":
				resolved[rangeIndex] = timestamp
				leastResolvedTS.Store(slices.Min(resolved))
			default:
				if received[program.lines.Text()] = true; timestamp <= resolved[rangeIndex] {
					t.Errorf("%s follows the resolved timestamp %d", program.lines.Text(), resolved[rangeIndex])
				}
			}
		}
	})
	waitUntilResolved := func() {
		now := getTimestamp()
		require.Eventually(t, func() bool { return leastResolvedTS.Load() >= now }, time.Minute, 50*time.Millisecond)
	}
	waitUntilResolved()
	disturb(c)
	stopWriters()
	writers.Wait()
	// The scan resolves the locks of commits that a kill has interrupted.
	rows, err := client.GetSnapshot(getTimestamp()).Iter(nil, nil)
	for err == nil && rows.Valid() {
		err = rows.Next()
	}
	require.NoError(t, err)
	waitUntilResolved()
	require.NoError(t, program.Process.Kill())
	reader.Wait()

	expected := listStoredRows(t, client, checkpointTS)
	for _, line := range expected {
		require.True(t, received[line], "%s is missing", line)
	}
	require.Equal(t, len(expected), len(received))
	require.NotEmpty(t, expected)
	t.Logf("received %d versions", len(expected))
	return restartCount
}

func TestJavaClientReceivesEveryVersion(t *testing.T) {
	require.Zero(t, runChangeDataCheck(t, func(*launcher.Cluster) { time.Sleep(5 * time.Second) }))
}

func TestJavaClientReceivesEveryVersionBesideKillsAndMoves(t *testing.T) {
	require.NotZero(t, runChangeDataCheck(t, func(c *launcher.Cluster) {
		for index := range 8 {
			disturbRegion(t, c, rangeBounds[index%3], index%2 == 0)
			time.Sleep(3 * time.Second)
		}
	}))
}
