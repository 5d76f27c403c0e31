package model_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/model"
	"github.com/parvane/kvbridge/internal/verify/trace"
)

// Each section of testdata restates a scenario of TiKV's tests or a public bug
// report, and its note names the TiKV function that fixes the expected values.
func TestScenarios(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.jsonl")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			file, err := os.Open(path)
			require.NoError(t, err)
			defer func() { require.NoError(t, file.Close()) }()
			steps, err := trace.Parse(file)
			require.NoError(t, err)
			for _, section := range steps.SplitSections() {
				require.Contains(t, section[0].Note, "fixed by")
				if err := trace.Simulate(section, model.Config{UsesTiKVAsyncCommit: true}, nil); err != nil {
					t.Errorf("%s\n%v", section[0].Note, err)
				}
			}
		})
	}
}

// A clone must stay as it was, whatever happens to the original afterwards.
func TestCloneIsIndependent(t *testing.T) {
	for seed := range uint64(20) {
		steps := trace.Generate(seed, trace.GeneratorOptions{})
		original, twin := model.New(), model.New()
		var clone *model.Model
		for index, step := range steps {
			if index == len(steps)/2 {
				clone = original.Clone()
			}
			if step.Request == nil {
				continue
			}
			before := step.String()
			if original.Execute(step.Request); clone == nil {
				twin.Execute(step.Request)
			}
			require.Equal(t, before, step.String(), "the model modified a request")
		}
		require.True(t, clone.Equal(twin), "seed %d", seed)
		require.False(t, clone.Equal(original), "seed %d", seed)
	}
}

func TestEqualSeparatesDataFromMaxTS(t *testing.T) {
	first, second := model.New(), model.New()
	first.Execute(&kvrpcpb.GetRequest{Key: []byte("a"), Version: 9})
	require.False(t, first.Equal(second))
	require.True(t, first.HasEqualData(second))
	second.RaiseMaxTS(0, 9)
	require.True(t, first.Equal(second))
	first.Execute(&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{[]byte("a")}, StartVersion: 3})
	require.False(t, first.HasEqualData(second))
}

func TestRegionWidePessimisticRollbackExceedsOneEntry(t *testing.T) {
	const keyBytes = 7000
	reference := model.New()
	listLocks := func() []*kvrpcpb.LockInfo {
		return reference.Execute(&kvrpcpb.ScanLockRequest{MaxVersion: 10}).(*kvrpcpb.ScanLockResponse).Locks
	}
	lockCount := model.MaxEntryBytes/keyBytes + 1
	for index := range lockCount {
		mutation := &kvrpcpb.Mutation{Op: kvrpcpb.Op_PessimisticLock, Key: fmt.Appendf(nil, "%0*d", keyBytes, index)}
		reference.Execute(&kvrpcpb.PessimisticLockRequest{
			Mutations: []*kvrpcpb.Mutation{mutation}, PrimaryLock: []byte("a"), StartVersion: 5, ForUpdateTs: 5, LockTtl: 1000,
		})
	}
	require.Equal(t, lockCount, len(listLocks()))
	reference.Execute(&kvrpcpb.PessimisticRollbackRequest{StartVersion: 5, ForUpdateTs: 5})
	require.Zero(t, len(listLocks()))
}

func TestOnlyOptimisticAsyncCommitWithMaxCommitTSFallsBack(t *testing.T) {
	for name, test := range map[string]struct {
		config              model.Config
		request             kvrpcpb.PrewriteRequest
		expectedMinCommitTS uint64
	}{
		"optimistic":       {request: kvrpcpb.PrewriteRequest{MaxCommitTs: 100}},
		"allowed":          {model.Config{UsesTiKVAsyncCommit: true}, kvrpcpb.PrewriteRequest{MaxCommitTs: 100}, 11},
		"no max_commit_ts": {expectedMinCommitTS: 11},
		"one phase":        {request: kvrpcpb.PrewriteRequest{MaxCommitTs: 100, TryOnePc: true}, expectedMinCommitTS: 11},
		"pessimistic":      {request: kvrpcpb.PrewriteRequest{MaxCommitTs: 100, ForUpdateTs: 10}, expectedMinCommitTS: 11},
	} {
		reference, request := model.New(), &test.request
		reference.Config, request.StartVersion, request.UseAsyncCommit = test.config, 10, true
		request.Mutations, request.PessimisticActions = []*kvrpcpb.Mutation{{Key: []byte("a")}}, make([]kvrpcpb.PrewriteRequest_PessimisticAction, 1)
		response := reference.Execute(request).(*kvrpcpb.PrewriteResponse)
		require.Empty(t, response.Errors, name)
		require.Equal(t, test.expectedMinCommitTS, response.MinCommitTs, name)
	}
}

func TestEncodeKey(t *testing.T) {
	require.Equal(t, "\x00\x00\x00\x00\x00\x00\x00\x00\xf7", string(model.EncodeKey(nil)))
	require.Equal(t, "abc\x00\x00\x00\x00\x00\xfa", string(model.EncodeKey([]byte("abc"))))
	require.Equal(t, "abcdefgh\xff\x00\x00\x00\x00\x00\x00\x00\x00\xf7", string(model.EncodeKey([]byte("abcdefgh"))))
}
