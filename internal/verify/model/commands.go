package model

import (
	"reflect"

	"github.com/gogo/protobuf/proto"
)

// Command describes one RPC of tikvpb.Tikv that the model answers.
type Command struct {
	// Name identifies the command in traces.
	Name string
	// Method is the RPC's name.
	Method      string
	NewRequest  func() proto.Message
	NewResponse func() proto.Message
	run         func(e *execution, request, response proto.Message) *failure
}

// Commands lists every command of the model. Do not modify it.
var Commands = []Command{
	newCommand("get", "KvGet", (*execution).get),
	newCommand("batch_get", "KvBatchGet", (*execution).batchGet),
	newCommand("scan", "KvScan", (*execution).scan),
	newCommand("buffer_batch_get", "KvBufferBatchGet", (*execution).bufferBatchGet),
	newCommand("prewrite", "KvPrewrite", (*execution).prewrite),
	newCommand("flush", "KvFlush", (*execution).flush),
	newCommand("commit", "KvCommit", (*execution).commit),
	newCommand("batch_rollback", "KvBatchRollback", (*execution).batchRollback),
	newCommand("cleanup", "KvCleanup", (*execution).cleanup),
	newCommand("pessimistic_lock", "KvPessimisticLock", (*execution).pessimisticLock),
	newCommand("pessimistic_rollback", "KVPessimisticRollback", (*execution).pessimisticRollback),
	newCommand("txn_heart_beat", "KvTxnHeartBeat", (*execution).txnHeartBeat),
	newCommand("check_txn_status", "KvCheckTxnStatus", (*execution).checkTxnStatus),
	newCommand("check_secondary_locks", "KvCheckSecondaryLocks", (*execution).checkSecondaryLocks),
	newCommand("scan_lock", "KvScanLock", (*execution).scanLock),
	newCommand("resolve_lock", "KvResolveLock", (*execution).resolveLock),
	newCommand("broadcast_txn_status", "BroadcastTxnStatus", (*execution).broadcastTxnStatus),
	newCommand("get_lock_wait_info", "GetLockWaitInfo", (*execution).getLockWaitInfo),
	newCommand("delete_range", "KvDeleteRange", (*execution).deleteRange),
	newCommand("unsafe_destroy_range", "UnsafeDestroyRange", (*execution).unsafeDestroyRange),
	newCommand("prepare_flashback", "KvPrepareFlashbackToVersion", (*execution).prepareFlashback),
	newCommand("flashback", "KvFlashbackToVersion", (*execution).flashback),
	newCommand("mvcc_get_by_key", "MvccGetByKey", (*execution).mvccGetByKey),
	newCommand("mvcc_get_by_start_ts", "MvccGetByStartTs", (*execution).mvccGetByStartTS),
	newCommand("split_region", "SplitRegion", (*execution).splitRegion),
	newCommand("raw_get", "RawGet", (*execution).rawGet),
	newCommand("raw_batch_get", "RawBatchGet", (*execution).rawBatchGet),
	newCommand("raw_put", "RawPut", (*execution).rawPut),
	newCommand("raw_batch_put", "RawBatchPut", (*execution).rawBatchPut),
	newCommand("raw_delete", "RawDelete", (*execution).rawDelete),
	newCommand("raw_batch_delete", "RawBatchDelete", (*execution).rawBatchDelete),
	newCommand("raw_delete_range", "RawDeleteRange", (*execution).rawDeleteRange),
	newCommand("raw_scan", "RawScan", (*execution).rawScan),
	newCommand("raw_batch_scan", "RawBatchScan", (*execution).rawBatchScan),
	newCommand("raw_compare_and_swap", "RawCompareAndSwap", (*execution).rawCompareAndSwap),
	newCommand("raw_checksum", "RawChecksum", (*execution).rawChecksum),
	newCommand("raw_get_key_ttl", "RawGetKeyTTL", (*execution).rawGetKeyTTL),
}

var commandsByRequestType = map[reflect.Type]Command{}

func init() {
	for _, command := range Commands {
		commandsByRequestType[reflect.TypeOf(command.NewRequest())] = command
	}
}

// FindCommand returns the command whose request has the type of request.
func FindCommand(request proto.Message) (Command, bool) {
	command, isKnown := commandsByRequestType[reflect.TypeOf(request)]
	return command, isKnown
}

func newCommand[Request, Response any](name, method string, run func(*execution, *Request, *Response) *failure) Command {
	return Command{
		Name:        name,
		Method:      method,
		NewRequest:  func() proto.Message { return any(new(Request)).(proto.Message) },
		NewResponse: func() proto.Message { return any(new(Response)).(proto.Message) },
		run: func(e *execution, request, response proto.Message) *failure {
			return run(e, any(request).(*Request), any(response).(*Response))
		},
	}
}
