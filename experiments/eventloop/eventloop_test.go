package main

import (
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

// The dataset is so small that most transactions wait for a latch or a lock.
func TestVariantsAnswerFreight(t *testing.T) {
	const rowCount, serverCount = "1000", 3
	directory := t.TempDir()
	run := func(name string, arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	run("go", "build", "-o", directory, ".", "../../cmd/kvbridge")
	run(filepath.Join(directory, "eventloop"), "prepare", "--table", filepath.Join(directory, "eventloop.table"), "--rows", rowCount)
	variants := []string{"A+poll+gated+t500", "B2+blocking+generated", "C2+s4+combine+raw", "C2+direct", "D", "E"}
	output := run("./compare.sh", directory, "f2+n16+g2+check", strings.Join(variants, " "), "--rows", rowCount,
		"--base-port", strconv.Itoa(launchertest.ReservePorts(t, 1+2*serverCount)), "--warm-up", "1s", "--duration", "1s")
	for _, variant := range variants {
		require.Regexp(t, strings.ReplaceAll(variant, "+", `\+`)+` [1-9]`, output, "expected a positive rate")
	}
}

func FuzzPooledDecoder(f *testing.F) {
	context := &kvrpcpb.Context{RegionId: 7, ResolvedLocks: []uint64{1, 2}}
	mutations := []*kvrpcpb.Mutation{{Key: []byte("key"), Value: []byte("value")}}
	seed, err := (&tikvpb.BatchCommandsRequest{RequestIds: []uint64{1, 2, 3}, Requests: []*tikvpb.BatchCommandsRequest_Request{
		{Cmd: &tikvpb.BatchCommandsRequest_Request_Get{Get: &kvrpcpb.GetRequest{Context: context, Key: []byte("key"), Version: 5}}},
		{Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: &kvrpcpb.PrewriteRequest{Context: context, Mutations: mutations}}},
		{Cmd: &tikvpb.BatchCommandsRequest_Request_BatchRollback{BatchRollback: &kvrpcpb.BatchRollbackRequest{Context: context}}},
	}}).Marshal()
	require.NoError(f, err)
	decode := func(data []byte, poolsRequests bool) (*worker, error) {
		w := (&server{config: &serverConfig{poolsRequests: poolsRequests}}).newWorker(nil)
		return w, w.decodeMessage(data)
	}
	pooled, err := decode(seed, true)
	require.NoError(f, err)
	generated, err := decode(seed, false)
	require.NoError(f, err)
	require.Equal(f, generated.ids, pooled.ids)
	require.Len(f, pooled.decoded, 3)
	for index, expected := range generated.decoded {
		require.Equal(f, expected.request, pooled.decoded[index].request)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if w, err := decode(data, true); err == nil {
			for _, c := range w.decoded {
				require.NotNil(t, c.request)
			}
		}
	})
}
