package adapter_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	logbackup "github.com/pingcap/kvproto/pkg/logbackuppb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/importclient"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

// exemptMethods gives, by prefix, the reason for which a method needs no ownership check.
var exemptMethods = map[string]string{
	"deadlock.Deadlock/":     "a revoked incarnation's waiter confirms the fence before it reports a deadlock",
	"grpc.health.v1.Health/": "it reads no region",
	"kvbridge.":              "an operation is a change of the topology, which compares the fence",

	"tikvpb.Tikv/BatchCommands":      "it runs the handlers of the unary methods",
	"tikvpb.Tikv/BroadcastTxnStatus": "it reads no region",
	"tikvpb.Tikv/GetHealthFeedback":  "it reads no region",
	"tikvpb.Tikv/GetLockWaitInfo":    "it lists the waiters of this process",
	"tikvpb.Tikv/GetStoreSafeTS":     "it returns stored bounds, which stay true",
	"tikvpb.Tikv/RawCoprocessor":     "it answers that no plugin exists",

	"import_sstpb.ImportSST/Write":                     "any peer stages a file, and its store writes are fenced",
	"import_sstpb.ImportSST/RawWrite":                  "any peer stages a file, and its store writes are fenced",
	"import_sstpb.ImportSST/Download":                  "any peer stages a file, and its store writes are fenced",
	"import_sstpb.ImportSST/SetDownloadSpeedLimit":     "it changes a setting of this process",
	"import_sstpb.ImportSST/SuspendImportRPC":          "it changes a setting of this process",
	"import_sstpb.ImportSST/SwitchMode":                "it has no effect",
	"import_sstpb.ImportSST/Compact":                   "it has no effect",
	"import_sstpb.ImportSST/AddForcePartitionRange":    "it has no effect",
	"import_sstpb.ImportSST/RemoveForcePartitionRange": "it has no effect",
}

// pausedStore hides a revocation once isPaused is set: heartbeats and reads of the topology never return.
type pausedStore struct {
	kv.DB
	isPaused *atomic.Bool
}

func (s pausedStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	results, err := s.DB.Read(ctx, version, queries)
	if s.isPaused.Load() && slices.ContainsFunc(queries, func(query kv.Query) bool {
		return len(query.Begin) >= 2 && slices.Contains([]string{"Ra", "Rb", "Rc", "Rf", "Rh", "Rr"}, string(query.Begin[:2]))
	}) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return results, err
}

func (s pausedStore) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if s.isPaused.Load() && len(commit.Mutations) == 1 && bytes.HasPrefix(commit.Mutations[0].Key, []byte("Rb")) {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	return s.DB.Commit(ctx, commit)
}

// methodProbe calls one method with a valid request.
type methodProbe struct {
	method reflect.Value
	// fields has the values of the request's fields by name.
	fields map[string]any
}

func (p methodProbe) buildRequest(requestType reflect.Type) reflect.Value {
	request := reflect.New(requestType.Elem())
	for name, value := range p.fields {
		if field := request.Elem().FieldByName(name); field.IsValid() && reflect.TypeOf(value).AssignableTo(field.Type()) {
			field.Set(reflect.ValueOf(value))
		}
	}
	return request
}

func callMethod(method reflect.Value, arguments ...reflect.Value) (result reflect.Value, _ error) {
	results := method.Call(arguments)
	err, _ := results[len(results)-1].Interface().(error)
	return results[0], err
}

// send returns nil if the adapter answers as the region's owner, which includes a key error.
func (p methodProbe) send(ctx context.Context) error {
	arguments := []reflect.Value{reflect.ValueOf(ctx)}
	if methodType := p.method.Type(); methodType.NumIn() == 3 {
		arguments = append(arguments, p.buildRequest(methodType.In(1)))
	}
	result, err := callMethod(p.method, arguments...)
	if err != nil {
		return err
	} else if _, isStream := result.Interface().(grpc.ClientStream); !isStream {
		return getRefusal(result.Interface())
	}
	if send := result.MethodByName("Send"); send.IsValid() {
		_, _ = callMethod(send, p.buildRequest(send.Type().In(0))) // The next call returns the stream's status.
	}
	receive := result.MethodByName("Recv")
	if !receive.IsValid() {
		receive = result.MethodByName("CloseAndRecv")
	}
	for {
		response, err := callMethod(receive)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		// Rows of a change feed are committed. Only a resolved timestamp claims that no other row exists.
		if event, isEvent := response.Interface().(*cdcpb.ChangeDataEvent); !isEvent || strings.Contains(event.String(), "resolved_ts") {
			return getRefusal(response.Interface())
		}
	}
}

func getRefusal(response any) error {
	isRefused := false
	switch response := response.(type) {
	case *brpb.BackupResponse:
		isRefused = response.Error != nil
	case *import_sstpb.IngestResponse:
		isRefused = response.Error != nil
	case *kvrpcpb.UnsafeDestroyRangeResponse:
		isRefused = response.Error != ""
	case interface{ GetRegionError() *errorpb.Error }:
		isRefused = response.GetRegionError() != nil
	}
	if isRefused {
		return fmt.Errorf("refused: %v", response)
	}
	return nil
}

// listProbedMethods returns the client's side of each method that node registers, without exemptMethods.
func listProbedMethods(t *testing.T, node *adapter.Node, connection *grpc.ClientConn) map[string]reflect.Value {
	clients := map[string]any{
		"tikvpb.Tikv": tikvpb.NewTikvClient(connection), "cdcpb.ChangeData": cdcpb.NewChangeDataClient(connection),
		"backup.Backup": brpb.NewBackupClient(connection), "logbackup.LogBackup": logbackup.NewLogBackupClient(connection),
		"import_sstpb.ImportSST": import_sstpb.NewImportSSTClient(connection),
	}
	methods := map[string]reflect.Value{}
	for serviceName, service := range node.ListServices() {
		for _, method := range service.Methods {
			name := serviceName + "/" + method.Name
			if !slices.ContainsFunc(slices.Collect(maps.Keys(exemptMethods)), func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
				require.Contains(t, clients, serviceName, "add a client for %s, or its reason to exemptMethods", name)
				methods[name] = reflect.ValueOf(clients[serviceName]).MethodByName(strings.ToUpper(method.Name[:1]) + method.Name[1:])
			}
		}
	}
	return methods
}

func TestDeposedAdapterAnswersNoRegisteredMethod(t *testing.T) {
	const refusalTimeout = 2 * time.Second
	var isPaused atomic.Bool
	directory := t.TempDir()
	allowList, err := externalstorage.ParseAllowList([]string{directory})
	require.NoError(t, err)
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: 1, ConfigureAdapter: func(_ int, config *adapter.Config) {
		config.DB, config.ExternalStorage = pausedStore{config.DB, &isPaused}, allowList
		config.ReadClock = func() time.Duration { return 0 }
	}})
	node, client := cluster.Adapter(0), cluster.NewClient()
	connection, err := transport.Security{}.DialGRPC(node.Address())
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	getTimestamp := func() uint64 {
		ts, err := client.GetTimestamp(t.Context())
		require.NoError(t, err)
		return ts
	}
	checksum, err := new(tipb.ChecksumRequest).Marshal()
	require.NoError(t, err)
	methods, files := listProbedMethods(t, node, connection), map[string][]*import_sstpb.SSTMeta{}
	buildProbe := func(name string) methodProbe {
		key, end, ts := []byte(name+"/a"), []byte(name+"/z"), getTimestamp()
		owner, _ := node.Regions().GetOwnerByKey(key)
		region, operation := owner.Region, kvrpcpb.Op_Put
		if strings.HasSuffix(name, "/KvPessimisticLock") {
			operation = kvrpcpb.Op_PessimisticLock
		} else if strings.HasSuffix(name, "Ingest") && !isPaused.Load() {
			writer := importclient.OpenWriter(t.Context(), []*grpc.ClientConn{connection}, importclient.NewMeta(region.Meta()), false)
			files[name], err = writer.SendPairs(ts, &import_sstpb.Pair{Key: key, Value: key}).Close()
			require.NoError(t, err)
		}
		probe := methodProbe{methods[name], map[string]any{
			"Context":  &kvrpcpb.Context{RegionId: region.ID, RegionEpoch: region.Epoch(), Peer: region.Leader()},
			"RegionId": region.ID, "RegionEpoch": region.Epoch(), "Header": &cdcpb.Header{}, "StorageBackend": backuptest.NewLocalBackend(directory),
			"Key": key, "PrimaryKey": key, "PrimaryLock": key, "Keys": [][]byte{key}, "StartKey": key, "EndKey": end, "Value": key,
			"SplitKeys": [][]byte{fmt.Appendf(nil, "z%d", math.MaxUint64-ts)}, "Pairs": []*kvrpcpb.KvPair{{Key: key, Value: key}},
			"Mutations": []*kvrpcpb.Mutation{{Op: operation, Key: key}}, "Ssts": files[name],
			"Ranges": []*kvrpcpb.KeyRange{{StartKey: key, EndKey: end}}, "Limit": uint32(1), "EachLimit": uint32(1), "Generation": uint64(1),
			"Version": ts, "MaxVersion": ts, "StartVersion": ts, "StartTs": ts, "ForUpdateTs": ts, "LockTs": ts, "CheckpointTs": ts,
			"CommitVersion": ts + 1, "CommitTs": ts + 1,
		}}
		switch {
		case len(files[name]) > 0:
			probe.fields["Sst"] = files[name][0]
		case strings.HasPrefix(name, "tikvpb.Tikv/Coprocessor"):
			probe.fields["Tp"], probe.fields["Data"], probe.fields["Ranges"] = int64(105), checksum, []*coprocessor.KeyRange{{Start: key, End: end}}
		case strings.HasPrefix(name, "cdcpb."):
			probe.fields["StartKey"], probe.fields["EndKey"] = topology.EncodeKey(key), topology.EncodeKey(end)
		case name == "tikvpb.Tikv/KvPrewrite":
			delete(probe.fields, "ForUpdateTs")
		case name == "backup.Backup/backup":
			probe.fields["StartVersion"], probe.fields["EndVersion"] = uint64(0), ts
		}
		return probe
	}

	// The owner answers each request, which also fills its caches. A region in flashback refuses the others.
	flashback := []string{"tikvpb.Tikv/KvPrepareFlashbackToVersion", "tikvpb.Tikv/KvFlashbackToVersion"}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(methods)), func(name string) bool { return slices.Contains(flashback, name) })
	for _, name := range append(names, flashback...) {
		assert.EventuallyWithT(t, func(collect *assert.CollectT) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if err := buildProbe(name).send(ctx); status.Code(err) == codes.Unimplemented {
				delete(methods, name)
			} else {
				assert.NoError(collect, err)
			}
		}, time.Minute, time.Millisecond, name)
	}
	require.Contains(t, methods, "backup.Backup/backup")
	for name := range files {
		buildProbe(name) // It stages a new file.
	}

	isPaused.Store(true)
	storeID, incarnation := node.Regions().GetIncarnation()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		heartbeats, err := topology.ReadHeartbeats(t.Context(), cluster.DB)
		require.NoError(collect, err)
		_, err = topology.NewCatalog(cluster.DB, nil).Update(t.Context(), func(change *topology.Change) error {
			if change.Base().IsFenceHeld(storeID, incarnation) {
				change.Revoke(storeID, heartbeats[storeID])
			}
			return nil
		})
		require.NoError(collect, err)
	}, time.Minute, 10*time.Millisecond)
	// A successor would serve only above the lease's timestamp bound.
	require.Eventually(t, func() bool { return !node.Regions().IsCoveredByLease(getTimestamp()) }, time.Minute, 10*time.Millisecond)
	var calls sync.WaitGroup
	for name := range methods {
		probe := buildProbe(name)
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
			defer cancel()
			assert.Error(t, probe.send(ctx), "the deposed adapter answered %s", name)
		})
	}
	calls.Wait()
	require.True(t, node.Regions().IsReady(), "the adapter has learned of the revocation, so its answers show nothing")
}
