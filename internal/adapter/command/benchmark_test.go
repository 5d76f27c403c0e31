package command

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

const benchmarkKeyCount = 1000

func newLoadedFixture(b *testing.B) (*fixture, [][]byte) {
	f, keys := newFixture(b), buildKeys(benchmarkKeyCount)
	f.putKeys(string(make([]byte, 200)), keys...)
	b.ReportAllocs()
	return f, keys
}

func BenchmarkGet(b *testing.B) {
	f, keys := newLoadedFixture(b)
	request := &kvrpcpb.GetRequest{Context: f.context, Version: f.allocateTS()}
	for index := 0; b.Loop(); index++ {
		request.Key = keys[index%benchmarkKeyCount]
		if response, err := f.KvGet(f.ctx, request); err != nil || len(response.Value) == 0 {
			b.Fatal(response, err)
		}
	}
}

func BenchmarkBatchGet(b *testing.B) {
	f, keys := newLoadedFixture(b)
	request := &kvrpcpb.BatchGetRequest{Context: f.context, Version: f.allocateTS(), Keys: keys[:10]}
	for b.Loop() {
		if response, err := f.KvBatchGet(f.ctx, request); err != nil || len(response.Pairs) != 10 {
			b.Fatal(response, err)
		}
	}
}

func BenchmarkScan(b *testing.B) {
	f, _ := newLoadedFixture(b)
	request := &kvrpcpb.ScanRequest{Context: f.context, Version: f.allocateTS(), Limit: 100}
	for b.Loop() {
		if response, err := f.KvScan(f.ctx, request); err != nil || len(response.Pairs) != 100 {
			b.Fatal(response, err)
		}
	}
}

// BenchmarkUpdate locks a row, prewrites it for async commit and commits it.
func BenchmarkUpdate(b *testing.B) {
	f, keys := newLoadedFixture(b)
	value := make([]byte, 200)
	for index := 0; b.Loop(); index++ {
		lock := f.buildLockRequest(keys[index%benchmarkKeyCount], fairMode)
		_, lockErr := f.KvPessimisticLock(f.ctx, lock)
		prewrite := f.buildOnePhaseCommit(lock, value)
		prewrite.TryOnePc, prewrite.UseAsyncCommit, prewrite.AssertionLevel = false, true, kvrpcpb.AssertionLevel_Fast
		prewritten, prewriteErr := f.KvPrewrite(f.ctx, prewrite)
		committed, err := f.KvCommit(f.ctx, &kvrpcpb.CommitRequest{
			Context: f.context, StartVersion: lock.StartVersion, CommitVersion: prewritten.MinCommitTs, Keys: [][]byte{lock.PrimaryLock}})
		if lockErr != nil || prewriteErr != nil || err != nil || committed.CommitVersion == 0 {
			require.FailNow(b, "update failed", "%v %v %v %v", lockErr, prewriteErr, err, committed)
		}
	}
}
