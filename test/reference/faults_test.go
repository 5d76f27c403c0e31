package reference

import (
	"strings"
	"syscall"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/pddouble/tikvtest"
)

// TestFutureReadHidesCommitsOnTiKVWhilePDIsSilent shows why kvbridge refuses such a timestamp.
func TestFutureReadHidesCommitsOnTiKVWhilePDIsSilent(t *testing.T) {
	info := tikvtest.Start(t, "--cores", "4", "--cache-mib", "128", "--balance-leaders=false")
	tikv := connectEngine(t, info.PDAddresses, true)
	s := tikv.openSession(t, "silent", tikv.getTimestamp(t))
	key, pdPID := s.makeKey("k"), info.Nodes[0].PID
	require.Equal(t, info.PDAddresses[0], info.Nodes[0].Address)
	future := &kvrpcpb.GetRequest{Key: key, Version: s.lastTS + 3600*secondTS}
	s.waitUntil("the refusal while PD answers", func() bool {
		// The limit is unset until the node has fetched a timestamp, and an accepted read would raise max_ts.
		return s.getTimestamp(t) > s.lastTS+20*secondTS
	})
	require.Contains(t, formatAnswer(s.sendRequest(future)), "invalid max_ts update")

	require.NoError(t, syscall.Kill(pdPID, syscall.SIGSTOP))
	answer := formatAnswer(s.sendRequest(future))
	require.NoError(t, syscall.Kill(pdPID, syscall.SIGCONT))
	require.Equal(t, "not_found:true", answer)

	commit := buildPrewrite(s.getTimestamp(t), kvrpcpb.Op_Put, []byte("v"), key)
	commit.TryOnePc = true
	require.Greater(t, s.requireSuccess(commit).(*kvrpcpb.PrewriteResponse).OnePcCommitTs, future.Version)
	require.Equal(t, "not_found:true", formatAnswer(s.sendRequest(&kvrpcpb.GetRequest{Key: key, Version: s.getTimestamp(t)})))
}

// TestDiskFullOnTiKVDependsOnItsDisk sends the first write to nodes without free capacity.
func TestDiskFullOnTiKVDependsOnItsDisk(t *testing.T) {
	info := tikvtest.Start(t, "--cores", "4", "--cache-mib", "128", "--balance-leaders=false",
		"--tikv-setting", "raftstore.capacity=96MiB", "--tikv-setting", "storage.reserve-space=32MiB")
	s := &session{engine: connectEngine(t, info.PDAddresses, true), t: t}
	s.waitUntil("DiskFull", func() bool {
		return s.locateRegion(nil) && strings.Contains(formatAnswer(s.sendRequest(buildPrewrite(1, kvrpcpb.Op_Put, nil, []byte("k")))), "disk_full")
	})
}
