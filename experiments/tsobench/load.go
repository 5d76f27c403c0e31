//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/log"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

const (
	sessionCount = 760
	warmUpTime   = time.Second
)

// frontEndResult covers the measured time.
type frontEndResult struct {
	MessageCount int64
	Latencies    []time.Duration
}

// readUsage returns the total CPU time and context switches of the processes' present threads.
func readUsage(pids []int) (cpuTime time.Duration, switchCount int64, _ error) {
	for _, pid := range pids {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
		if len(paths) == 0 {
			return 0, 0, fmt.Errorf("process %d of --pid has no scheduler statistics", pid)
		}
		for _, path := range paths {
			var runTime, waitTime, count int64
			if content, err := os.ReadFile(path); err == nil { // A thread can end meanwhile.
				_, _ = fmt.Sscan(string(content), &runTime, &waitTime, &count)
			}
			cpuTime, switchCount = cpuTime+time.Duration(runTime), switchCount+count
		}
	}
	return cpuTime, switchCount, nil
}

func runLoad(o options) error {
	start := time.Now().Add(warmUpTime)
	results := make([]frontEndResult, o.frontEnds)
	var group errgroup.Group
	for index := range results {
		group.Go(func() error {
			command := exec.Command(os.Args[0], slices.Concat([]string{"frontend", fmt.Sprint("--start=", start.UnixMilli())}, os.Args[1:])...)
			command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=4"), os.Stderr
			output, err := command.Output()
			return errors.Join(err, json.Unmarshal(output, &results[index]))
		})
	}
	time.Sleep(time.Until(start))
	before, switchesBefore, beforeErr := readUsage(o.pids)
	time.Sleep(time.Until(start.Add(o.duration)))
	after, switchesAfter, afterErr := readUsage(o.pids)
	if err := errors.Join(beforeErr, afterErr, group.Wait()); err != nil {
		return err
	}
	var total frontEndResult
	for _, result := range results {
		total.MessageCount += result.MessageCount
		total.Latencies = append(total.Latencies, result.Latencies...)
	}
	slices.Sort(total.Latencies)
	count := len(total.Latencies)
	if count == 0 {
		return errors.New("no request completed within --duration")
	}
	fmt.Printf("ts/s=%.0f msg/s=%.0f cpu_us/msg=%.1f switches/msg=%.1f p50_us=%d p99_us=%d\n", float64(count)/o.duration.Seconds(),
		float64(total.MessageCount)/o.duration.Seconds(), float64((after-before).Microseconds())/float64(total.MessageCount),
		float64(switchesAfter-switchesBefore)/float64(total.MessageCount), total.Latencies[count/2].Microseconds(), total.Latencies[count*99/100].Microseconds())
	return nil
}

type countingStream struct {
	grpc.ClientStream
	onMessage func()
}

func (s countingStream) SendMsg(message any) error {
	s.onMessage()
	return s.ClientStream.SendMsg(message)
}

// runFrontEnd runs sessions with exponential think times, and checks that each timestamp
// exceeds all that the process had received before its request.
func runFrontEnd(o options) error {
	log.ReplaceGlobals(zap.NewNop(), &log.ZapProperties{Level: zap.NewAtomicLevel()})
	ctx, start := context.Background(), time.UnixMilli(o.startUnixMilliseconds)
	isMeasured := func(now time.Time) bool { return now.After(start) && now.Sub(start) < o.duration }
	var messageCount, highest atomic.Int64
	countMessage := func() {
		if isMeasured(time.Now()) {
			messageCount.Add(1)
		}
	}
	var dialOptions []grpc.DialOption
	if o.hasStaticWindow {
		dialOptions = append(dialOptions, grpc.WithStaticStreamWindowSize(1<<20))
	}
	client, err := pd.NewClientWithContext(ctx, []string{o.pd}, pd.SecurityOption{CAPath: o.security.CAPath, CertPath: o.security.CertPath, KeyPath: o.security.KeyPath},
		opt.WithGRPCDialOptions(dialOptions...), opt.WithGRPCDialOptions(grpc.WithChainStreamInterceptor(func(
			ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, streamer grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			stream, err := streamer(ctx, description, connection, method, options...)
			return countingStream{stream, countMessage}, err
		})))
	if err != nil {
		return err
	}
	getTimestamp := client.GetTS
	if o.isUnary {
		unary := pdpb.NewPDClient(client.GetServiceDiscovery().GetServingEndpointClientConn())
		getTimestamp = func(ctx context.Context) (int64, int64, error) {
			countMessage()
			response, err := unary.GetMinTS(ctx, &pdpb.GetMinTSRequest{Header: &pdpb.RequestHeader{ClusterId: client.GetClusterID(ctx)}})
			return response.GetTimestamp().GetPhysical(), response.GetTimestamp().GetLogical(), err
		}
	}
	latencies := make([][]time.Duration, max(sessionCount/o.frontEnds, 1))
	if o.rate == 0 {
		latencies = latencies[:1]
	}
	var group errgroup.Group
	for index := range latencies {
		group.Go(func() error {
			for time.Since(start) < o.duration {
				if o.rate > 0 {
					time.Sleep(time.Duration(rand.ExpFloat64() * sessionCount / float64(o.rate) * float64(time.Second)))
				}
				lowerBound, sendTime := highest.Load(), time.Now()
				physical, logical, err := getTimestamp(ctx)
				timestamp := physical<<logicalBits + logical
				if err != nil || timestamp <= lowerBound {
					return errors.Join(err, fmt.Errorf("received timestamp %d after %d", timestamp, lowerBound))
				}
				if highest.CompareAndSwap(lowerBound, timestamp); isMeasured(sendTime) {
					latencies[index] = append(latencies[index], time.Since(sendTime))
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(frontEndResult{MessageCount: messageCount.Load(), Latencies: slices.Concat(latencies...)})
}
