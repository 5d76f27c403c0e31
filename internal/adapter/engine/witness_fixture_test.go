package engine

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/witnessclient"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/witness/witnesstest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const (
	witnessDiskBytes = 64 << 10
	// settlePeriod, in virtual time, covers a reconnection and two updates of a log's header.
	settlePeriod = 1500 * time.Millisecond
)

// witnessedCluster is real witnesses and their clients around one region's owner.
type witnessedCluster struct {
	*owner
	*witnesstest.Group
	client *witnessclient.Client
	// registryDB is the first owner's connection for reading the witnesses' registry.
	registryDB *faultkv.DB
}

// runWitnessed calls test in virtual time, once the owner uses the witnesses.
func runWitnessed(t *testing.T, test func(t *testing.T, c *witnessedCluster)) {
	synctest.Test(t, func(t *testing.T) {
		store := memkv.New()
		c := &witnessedCluster{Group: witnesstest.NewGroup(store, 1, witnessDiskBytes), registryDB: faultkv.Wrap(store)}
		t.Cleanup(func() {
			c.KillAll()
			time.Sleep(time.Minute) // Virtual time stops when the test returns.
		})
		for _, member := range c.Members {
			require.NoError(t, member.Start(t.Context()))
		}
		c.owner, c.client = c.startEngine(t, store, c.registryDB)
		require.NoError(t, c.put("row", 10, "old"))
		time.Sleep(settlePeriod)
		test(t, c)
	})
}

func (c *witnessedCluster) startEngine(t testing.TB, store, registryDB kv.DB) (*owner, *witnessclient.Client) {
	o := newOwner(t, store)
	incarnation := o.lease.incarnation
	o.changeFence(func(tx *kv.Transaction) { tx.Set(topology.FenceKey(incarnation), topology.FenceValue(incarnation)) })
	client := witnessclient.Start(witnessclient.Config{DB: registryDB, Dial: c.Dial, DialSocket: c.DialSocket, Mode: witnessclient.ModeAlways}, incarnation)
	t.Cleanup(client.Close)
	config := newTestConfig()
	config.Witnesses = client
	o.startUnloaded(config)
	return o, client
}

// depose revokes the first owner, which goes on as if its lease were valid, and returns an unloaded successor.
func (c *witnessedCluster) depose() *owner {
	c.changeFence(func(tx *kv.Transaction) { tx.Clear(topology.FenceKey(c.lease.incarnation)) })
	c.revoke()
	successor, _ := c.startEngine(c.t, c.store, c.store)
	return successor
}

// crash is depose for an owner that has stopped.
func (c *witnessedCluster) crash() *owner {
	c.stop()
	c.client.Close()
	return c.depose()
}

// restartWitness cuts a member's power and starts it again. changeDisk may be nil.
func (c *witnessedCluster) restartWitness(index int, changeDisk func(*witnesstest.Disk)) {
	member := c.Members[index]
	if member.Kill(); changeDisk != nil {
		changeDisk(member.Disk)
	}
	require.NoError(c.t, member.Start(c.t.Context()))
}

func (c *witnessedCluster) restartWitnesses() {
	for index := range c.Members {
		c.restartWitness(index, nil)
	}
}

func emptyDisk(disk *witnesstest.Disk) { disk.SetContent(nil) }

// replaceWitness starts a member on a new disk, and leaves its previous process running.
func (c *witnessedCluster) replaceWitness(index int) {
	member := c.Members[index]
	c.t.Cleanup(member.Kill)
	member.Disk = witnesstest.NewDisk(witnessDiskBytes)
	require.NoError(c.t, member.Start(c.t.Context()))
}

// holdRequests delays the requests to exactly the members at indexes.
func (c *witnessedCluster) holdRequests(indexes ...int) {
	for index, member := range c.Members {
		member.HoldsRequests.Store(slices.Contains(indexes, index))
	}
}

func makePessimisticLock(startTS uint64) *mvcc.Lock {
	return &mvcc.Lock{Type: mvcc.LockPessimistic, Primary: []byte("row"), StartTS: startTS, ForUpdateTS: startTS}
}

func (o *owner) startLock(key string, startTS uint64) <-chan error {
	return startAsync(func() error {
		return o.write(key, func(w mvcc.Writer, key []byte) { w.PutLock(key, makePessimisticLock(startTS)) })
	})
}

// lockWithoutStore returns once a lock that only witnesses have is acknowledged.
func (c *witnessedCluster) lockWithoutStore(key string, startTS uint64) {
	c.t.Helper()
	c.faults.CutOff()
	require.NoError(c.t, receive(c.t, c.startLock(key, startTS)))
}

// getLockStartTS returns 0 if key has no lock.
func (o *owner) getLockStartTS(key string) (startTS uint64) {
	o.t.Helper()
	require.NoError(o.t, o.Read(context.Background(), ReadOptions{Timestamp: mvcc.MaxTimestamp}, func(s mvcc.Snapshot) error {
		lock, err := s.GetLock([]byte(key))
		if lock != nil {
			startTS = lock.StartTS
		}
		return err
	}))
	return startTS
}

// recordingCompletion has an element for each call of its method.
type recordingCompletion struct {
	outcomes chan error
}

func newRecordingCompletion() recordingCompletion {
	return recordingCompletion{make(chan error, 2)}
}

func (c recordingCompletion) OnOutcome(err error) { c.outcomes <- err }

// writeWithCompletion is Range.Write with the arguments of PendingWrite.Commit.
func (o *owner) writeWithCompletion(keys [][]byte, completion Completion, grantsLock bool, rule func(mvcc.Writer) error) error {
	write, err := o.BeginWrite(context.Background(), WriteOptions{Keys: keys})
	if err != nil {
		return err
	}
	defer write.Discard()
	if err := write.Prepare(rule); err != nil {
		return err
	}
	write.Commit(completion, grantsLock)
	return write.Wait()
}

// startLockGrant commits "new" to "row" and otherKeys at commitTS, and grants the lock of "row" to
// transaction commitTS+5, with the store commit held. It returns once the waiter is answered.
func (c *witnessedCluster) startLockGrant(commitTS uint64, otherKeys ...string) (release <-chan error, hold *faultkv.Hold) {
	completion, keys := newRecordingCompletion(), [][]byte{[]byte("row")}
	for _, key := range otherKeys {
		keys = append(keys, []byte(key))
	}
	hold = c.faults.HoldCommit(nil, faultkv.BeforeStore)
	c.t.Cleanup(hold.Release)
	release = startAsync(func() error {
		return c.writeWithCompletion(keys, completion, true, func(w mvcc.Writer) error {
			for _, key := range keys {
				w.PutRecord(key, makePut(commitTS, "new"))
			}
			w.PutLock(keys[0], makePessimisticLock(commitTS+5))
			return nil
		})
	})
	require.NoError(c.t, receive(c.t, completion.outcomes))
	require.Empty(c.t, release, "the release itself waits for the store")
	return release, hold
}
