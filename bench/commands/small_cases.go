package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	workloaddata "github.com/parvane/kvbridge/internal/verify/workload/dataset"
)

const (
	smallRegionCount = 16
	rowsPerRegion    = 500
	smallRowCount    = smallRegionCount * rowsPerRegion
	smallRowBytes    = 200
	// shortReadKeyCount is the key count of a batch get and of a scan.
	shortReadKeyCount = 10
)

// The names of the small commands.
const (
	nameTimestamp       = "Timestamp"
	nameGet             = "Get"
	nameGetLatest       = "Get, maximum timestamp"
	nameBatchGet        = "BatchGet, 10 keys"
	nameReverseScan     = "Scan, reverse, 10 keys"
	nameKeyError        = "PessimisticLock, duplicate key"
	namePessimisticLock = "PessimisticLock"
	namePrewrite        = "Prewrite, async commit"
	nameCommit          = "Commit"
	nameOnePhaseCommit  = "Prewrite, 1PC"
	// nameSetUp marks commands that are checked and not measured.
	nameSetUp = ""
)

// scenario sends one round of each of its commands, and leaves no lock.
type scenario struct {
	names []string
	run   func(*loadSession)
}

func listScenarios() []scenario {
	return []scenario{
		{[]string{nameTimestamp}, func(l *loadSession) { l.getTimestamps(nameTimestamp) }},
		newReadScenario(nameGet, func(keys [][]byte, timestamp uint64) *tikvrpc.Request {
			return tikvrpc.NewRequest(tikvrpc.CmdGet, &kvrpcpb.GetRequest{Key: keys[0], Version: timestamp})
		}),
		newReadScenario(nameGetLatest, func(keys [][]byte, _ uint64) *tikvrpc.Request {
			return tikvrpc.NewRequest(tikvrpc.CmdGet, &kvrpcpb.GetRequest{Key: keys[0], Version: math.MaxUint64})
		}),
		newReadScenario(nameBatchGet, func(keys [][]byte, timestamp uint64) *tikvrpc.Request {
			return tikvrpc.NewRequest(tikvrpc.CmdBatchGet, &kvrpcpb.BatchGetRequest{Keys: keys, Version: timestamp})
		}),
		newReadScenario(nameReverseScan, func(keys [][]byte, timestamp uint64) *tikvrpc.Request {
			return tikvrpc.NewRequest(tikvrpc.CmdScan, &kvrpcpb.ScanRequest{
				StartKey: getEndKey(keys), EndKey: keys[0], Limit: shortReadKeyCount, Version: timestamp, Reverse: true})
		}),
		{[]string{nameKeyError}, func(l *loadSession) { l.send(nameKeyError, l.buildLocks(kvrpcpb.Assertion_NotExist)) }},
		{[]string{namePessimisticLock, namePrewrite, nameCommit}, runPessimisticUpdates},
		{[]string{nameOnePhaseCommit}, runOnePhaseUpdates},
	}
}

func makeSmallKeys(first, count int) [][]byte { return makeKeys("small", first, count) }

// newReadScenario reads groups of consecutive rows, a few of them far more often than the rest.
func newReadScenario(name string, build func(keys [][]byte, timestamp uint64) *tikvrpc.Request) scenario {
	popularity := workloaddata.NewZipf(smallRowCount/shortReadKeyCount, workloaddata.ReadSkew)
	return scenario{[]string{name}, func(l *loadSession) {
		commands, timestamp, random := make([]command, l.commandCount), l.getTimestamp(), rand.New(l.random)
		for index := range commands {
			keys := makeSmallKeys(int(popularity.DrawID(random)-1)*shortReadKeyCount, shortReadKeyCount)
			commands[index] = command{key: keys[0], request: build(keys, timestamp)}
		}
		l.send(name, commands)
	}}
}

// buildWrites returns the first command of a new transaction for each of commandCount distinct random rows.
func (l *loadSession) buildWrites(build func(key []byte, startTS uint64) *tikvrpc.Request) []command {
	commands, rowIndexes := make([]command, l.commandCount), rand.New(l.random).Perm(smallRowCount)
	for index, startTS := range l.getTimestamps(nameSetUp) {
		key := makeSmallKeys(rowIndexes[index], 1)[0]
		commands[index] = command{key: key, request: build(key, startTS)}
	}
	return commands
}

// buildLocks returns TiDB's fair locks.
func (l *loadSession) buildLocks(assertion kvrpcpb.Assertion) []command {
	return l.buildWrites(func(key []byte, startTS uint64) *tikvrpc.Request {
		return tikvrpc.NewRequest(tikvrpc.CmdPessimisticLock, &kvrpcpb.PessimisticLockRequest{
			Mutations:   []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: key, Assertion: assertion}},
			PrimaryLock: key, StartVersion: startTS, ForUpdateTs: startTS, MinCommitTs: startTS + 1, LockTtl: lockTTL,
			IsFirstLock: true, ReturnValues: true, WakeUpMode: kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock,
		})
	})
}

func (l *loadSession) buildUpdate(key []byte, startTS uint64) *tikvrpc.Request {
	return tikvrpc.NewRequest(tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations:   []*kvrpcpb.Mutation{{Key: key, Value: l.makeValue(smallRowBytes), Assertion: kvrpcpb.Assertion_Exist}},
		PrimaryLock: key, StartVersion: startTS, MinCommitTs: startTS + 1, LockTtl: lockTTL, TxnSize: 1,
		UseAsyncCommit: true, AssertionLevel: kvrpcpb.AssertionLevel_Fast,
	})
}

func runPessimisticUpdates(l *loadSession) {
	commands := l.buildLocks(kvrpcpb.Assertion_None)
	l.send(namePessimisticLock, commands)
	for index, lock := range commands {
		commands[index].request = l.buildUpdate(lock.key, lock.request.PessimisticLock().StartVersion)
		prewrite := commands[index].request.Prewrite()
		prewrite.ForUpdateTs = prewrite.StartVersion
		prewrite.PessimisticActions = []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK}
	}
	l.send(namePrewrite, commands)
	for index, prewrite := range commands {
		commands[index].request = tikvrpc.NewRequest(tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{
			Keys: [][]byte{prewrite.key}, StartVersion: prewrite.request.Prewrite().StartVersion, CommitVersion: getChosenTimestamp(prewrite.response)})
	}
	l.send(nameCommit, commands)
	l.checkAllRows()
}

func runOnePhaseUpdates(l *loadSession) {
	l.send(nameOnePhaseCommit, l.buildWrites(func(key []byte, startTS uint64) *tikvrpc.Request {
		request := l.buildUpdate(key, startTS)
		request.Prewrite().TryOnePc = true
		return request
	}))
	l.checkAllRows()
}

// sendToAllRows sends one command of the set-up for each region's rows.
func (l *loadSession) sendToAllRows(build func(keys [][]byte) *tikvrpc.Request) {
	var commands []command
	for keys := range slices.Chunk(makeSmallKeys(0, smallRowCount), rowsPerRegion) {
		commands = append(commands, command{key: keys[0], request: build(keys)})
	}
	l.send(nameSetUp, commands)
}

// checkAllRows compares every row with the model's, which also puts it in the adapter's cache.
func (l *loadSession) checkAllRows() {
	l.sendToAllRows(func(keys [][]byte) *tikvrpc.Request {
		return tikvrpc.NewRequest(tikvrpc.CmdBatchGet, &kvrpcpb.BatchGetRequest{Keys: keys, Version: l.getTimestamp()})
	})
}

func (l *loadSession) loadSmallRows() {
	var splitKeys [][]byte
	for index := 1; index < smallRegionCount; index++ {
		splitKeys = append(splitKeys, makeSmallKeys(index*rowsPerRegion, 1)...)
	}
	if _, err := l.pool[0].Store.SplitRegions(l.ctx, splitKeys, false, nil); err != nil {
		l.err = fmt.Errorf("split into %d regions: %w", smallRegionCount, err)
	}
	l.cacheRegions()
	l.sendToAllRows(func(keys [][]byte) *tikvrpc.Request {
		return tikvrpc.NewRequest(tikvrpc.CmdPrewrite, l.buildOnePhaseCommit(keys, smallRowBytes))
	})
	l.checkAllRows()
}
