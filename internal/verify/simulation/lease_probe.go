package simulation

import (
	"context"
	"errors"
	"fmt"

	tikverr "github.com/tikv/client-go/v2/error"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// readFromDeposedOwner cuts an owner off from the store, inserts a key through its successor, and
// reads the key with a client that still routes to the old owner. The workloads do not
// get there, since their writers all wait for the old owner's commits.
func (i *injection) readFromDeposedOwner() bool {
	key := fmt.Appendf(nil, "probe/%016x", i.random.Uint64())
	i.key = topology.EncodeKey(key)
	if _, i.owner = i.findOwner(); i.owner == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	reader, readerErr := i.cluster.connectClient(ctx)
	writer, writerErr := i.cluster.connectClient(ctx)
	requireNoError("connect a client", errors.Join(readerErr, writerErr))
	defer func() { requireNoError("close a client", errors.Join(reader.Close(), writer.Close())) }()
	isKeyAbsent := func() bool {
		_, err := reader.GetSnapshot(i.cluster.placement.allocateTimestamp()).Get(ctx, key)
		return tikverr.IsErrNotFound(err)
	}
	// The first read fills the reader's region cache and the owner's record cache.
	if !isKeyAbsent() {
		return false
	}
	i.owner.db.CutOff()
	defer i.owner.db.Reconnect()
	if i.waitForSuccessor() == nil {
		return false
	}
	txn, err := writer.Begin()
	if err != nil || txn.Set(key, key) != nil || txn.Commit(ctx) != nil {
		return false
	}
	if isKeyAbsent() {
		failRun("violation of durability: key %s is absent after its commit, with %s deposed", key, i.owner.host.address)
	}
	return true
}
