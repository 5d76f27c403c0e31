package slowlog

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// lineChannel blocks the log while it is full.
type lineChannel chan string

func (c lineChannel) Write(line []byte) (int, error) {
	_, text, _ := strings.Cut(strings.TrimSpace(string(line)), " level=WARN ")
	c <- text
	return len(line), nil
}

// takeInterval returns the lines of the next interval.
func (c lineChannel) takeInterval() (lines []string) {
	time.Sleep(interval)
	for synctest.Wait(); len(c) > 0; synctest.Wait() {
		lines = append(lines, <-c)
	}
	return lines
}

func runWithLog(t *testing.T, test func(t *testing.T, log *Log, output lineChannel)) {
	synctest.Test(t, func(t *testing.T) {
		output := make(lineChannel, 1)
		test(t, New(DefaultThreshold, slog.New(slog.NewTextHandler(output, nil))), output)
	})
}

func newGet(tableID int64, duration time.Duration) Command {
	return Command{Name: "KvGet", Request: &kvrpcpb.GetRequest{Key: codec.EncodeRowKey(tableID, 1)}, Duration: duration, Waits: &scheduler.WaitTimes{}}
}

func TestThreshold(t *testing.T) {
	require.False(t, New(time.Second, nil).IsSlow(time.Second-1))
	require.True(t, New(time.Second, nil).IsSlow(time.Second))
	require.False(t, New(0, nil).IsSlow(time.Hour))
}

func TestLineDescribesTheCommandWithoutItsKeys(t *testing.T) {
	runWithLog(t, func(t *testing.T, log *Log, output lineChannel) {
		ctx, startTime := &scheduler.TimedContext{Context: t.Context()}, time.Now().UTC()
		for kind, duration := range map[scheduler.WaitKind]time.Duration{scheduler.WaitLock: 200 * time.Millisecond, scheduler.WaitCommit: 2500 * time.Microsecond} {
			wait := scheduler.BeginWait(ctx, kind)
			time.Sleep(duration)
			wait.End()
		}
		key := append(codec.EncodeIndexPrefix(18, 2), "secret"...)
		log.Add(Command{
			Name: "KvPessimisticLock", Client: &net.TCPAddr{IP: net.IPv4(10, 0, 0, 7), Port: 4711},
			StartTime: startTime, Duration: 204 * time.Millisecond, QueueTime: time.Millisecond, Waits: scheduler.GetWaitTimes(ctx),
			Request: &kvrpcpb.PessimisticLockRequest{
				Context: &kvrpcpb.Context{RegionId: 5, RequestSource: "external\nUpdate", SourceStmt: &kvrpcpb.SourceStmt{ConnectionId: 9},
					ResourceControlContext: &kvrpcpb.ResourceControlContext{ResourceGroupName: strings.Repeat("g", 1000)}},
				Mutations: []*kvrpcpb.Mutation{{Key: key}, {Key: key}}, PrimaryLock: codec.EncodeRowKey(3, 1), StartVersion: 77,
			},
			Response: &kvrpcpb.PessimisticLockResponse{Errors: []*kvrpcpb.KeyError{{Abort: "secret"}}},
		})
		require.Equal(t, []string{`msg="slow request" command=KvPessimisticLock total_ms=204 stage=lock count=1 region=5 table=18 index=2 key_count=2 result=error ` +
			`lock_ms=200 commit_ms=2.5 queue_ms=1 execution_ms=0.5 source="external\nUpdate" resource_group=` + strings.Repeat("g", maxTextBytes) +
			` start_ts=77 connection_id=9 client=10.0.0.7:4711 start_time=2000-01-01T00:00:00.000Z`}, output.takeInterval())
		require.Empty(t, output.takeInterval())
	})
}

func TestIntervalKeepsTheSlowestGroupsAndCountsEveryCommand(t *testing.T) {
	runWithLog(t, func(t *testing.T, log *Log, output lineChannel) {
		counter := slowCommands.WithLabelValues("KvGet", "execution")
		countBefore := testutil.ToFloat64(counter)
		for index := range 1000 {
			log.Add(newGet(100, time.Minute+time.Duration(index%500)*time.Millisecond))
		}
		for tableID := range int64(20) {
			log.Add(newGet(1+tableID, time.Duration(1+tableID)*time.Second))
		}
		lines := output.takeInterval()
		require.Len(t, lines, maxGroupCount+1)
		require.Contains(t, lines[0], "total_ms=60499 stage=execution count=1000 table=100 ")
		for index, line := range lines[1:maxGroupCount] {
			require.Contains(t, line, fmt.Sprintf(" count=1 table=%d ", 20-index))
		}
		require.Equal(t, `msg="slow requests omitted" count=13`, lines[maxGroupCount])
		require.Equal(t, countBefore+1020, testutil.ToFloat64(counter))
	})
}

func TestBlockedOutputDelaysNoCommand(t *testing.T) {
	runWithLog(t, func(t *testing.T, log *Log, output lineChannel) {
		output <- "unread"
		for range 100 {
			log.Add(newGet(1, time.Second))
			time.Sleep(interval)
			synctest.Wait()
		}
		lines := slices.Concat(output.takeInterval(), output.takeInterval())
		require.Len(t, lines, 3)
		require.Contains(t, lines[1], " count=1 ")
		require.Contains(t, lines[2], " count=99 ")
	})
}

func TestSummaryFindsTheTableAndTheTransaction(t *testing.T) {
	key := codec.EncodeRowKey(18, 1)
	for _, request := range []any{
		&kvrpcpb.GetRequest{Key: key, Version: 7},
		&kvrpcpb.BatchGetRequest{Keys: [][]byte{key}, Version: 7},
		&kvrpcpb.ScanRequest{StartKey: key, Version: 7},
		&kvrpcpb.PrewriteRequest{Mutations: []*kvrpcpb.Mutation{{Key: key}}, StartVersion: 7},
		&kvrpcpb.CommitRequest{Keys: [][]byte{key}, StartVersion: 7, CommitVersion: 8},
		&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: key, LockTs: 7, CallerStartTs: 8},
		&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: key, StartVersion: 7},
		&coprocessor.Request{Ranges: []*coprocessor.KeyRange{{Start: key}}, StartTs: 7},
	} {
		summary := summarizeRequest(request)
		require.Equal(t, [2]uint64{18, 7}, [2]uint64{summary.tableID, summary.startTS}, "%T", request)
	}
}

func TestEveryMessageOfTheServiceMayBeNilOrEmpty(t *testing.T) {
	for method := range reflect.TypeFor[tikvpb.TikvServer]().Methods() {
		if signature := method.Type; signature.NumOut() == 2 {
			for _, messageType := range []reflect.Type{signature.In(1), signature.Out(0)} {
				for _, message := range []any{reflect.Zero(messageType).Interface(), reflect.New(messageType.Elem()).Interface()} {
					require.Zero(t, summarizeRequest(message).tableID)
					require.Equal(t, "ok", classifyResult(message, nil))
				}
			}
		}
	}
}

func TestResultClasses(t *testing.T) {
	require.Equal(t, "no_answer", classifyResult(nil, errors.New("secret")))
	require.Equal(t, "region_error", classifyResult(&kvrpcpb.GetResponse{RegionError: &errorpb.Error{}}, nil))
	require.Equal(t, "error", classifyResult(&kvrpcpb.GetResponse{Error: &kvrpcpb.KeyError{}}, nil))
	require.Equal(t, "error", classifyResult(&kvrpcpb.RawPutResponse{Error: "secret"}, nil))
	require.Equal(t, "error", classifyResult(&coprocessor.Response{Locked: &kvrpcpb.LockInfo{}}, nil))
}
