package engine

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/placement/witness"
	"github.com/parvane/kvbridge/internal/placement/witness/witnesstest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func TestWitnessedLockSurvivesCrashOfOwnerAndOneWitness(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.holdRequests(2)
		c.lockWithoutStore("row", 20)
		successor := c.crash()
		// The witnesses keep a revoked incarnation's entries for as long as nobody recovers them.
		time.Sleep(time.Minute)
		c.Members[0].Kill()
		c.holdRequests(1)
		loaded := startAsync(func() error { return successor.Load(t.Context()) })
		requireBlocked(t, loaded)
		c.holdRequests()
		require.NoError(t, receive(t, loaded))
		require.EqualValues(t, 20, successor.getLockStartTS("row"))
		successor.checkStore()
	})
}

func TestLockWaitsForTwoWitnessesOrTheStore(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.holdRequests(0)
		c.Members[1].Disk.IsFull.Store(true)
		c.faults.CutOff()
		locked := c.startLock("row", 20)
		requireBlocked(t, locked)
		c.faults.Reconnect()
		require.NoError(t, receive(t, locked))

		c.Members[1].Disk.IsFull.Store(false)
		time.Sleep(settlePeriod)
		c.lockWithoutStore("other", 20)
	})
}

func TestDataIsNotAnsweredFromWitnesses(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		prewrite := &mvcc.Lock{Type: mvcc.LockPut, Primary: []byte("row"), StartTS: 20, Value: mvcc.NewValue([]byte("new"))}
		for _, rule := range []func(mvcc.Writer, []byte){
			func(w mvcc.Writer, key []byte) { w.PutRecord(key, makePut(15, "new")) },
			func(w mvcc.Writer, key []byte) { w.PutLock(key, prewrite) },
			func(w mvcc.Writer, key []byte) { w.PutLock(key, makePessimisticLock(30)) },
		} {
			hold := c.faults.HoldCommit(nil, faultkv.BeforeStore)
			t.Cleanup(hold.Release)
			written := startAsync(func() error { return c.write("row", rule) })
			requireBlocked(t, written)
			hold.Release()
			require.NoError(t, receive(t, written))
		}
	})
}

func TestWitnessedLocksSurvivePowerLossOfEverything(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		// The blocks fill each half of the file several times.
		const lockCount = 50
		for index := range lockCount {
			c.lockWithoutStore(fmt.Sprint("key", index), 20)
		}
		c.KillAll()
		successor := c.crash()
		c.restartWitnesses()
		for index := range lockCount {
			require.EqualValues(t, 20, successor.getLockStartTS(fmt.Sprint("key", index)), "lock %d", index)
		}
	})
}

func TestFullWitnessesLeaveLocksToTheStore(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.faults.CutOff()
		var acknowledgedKeys []string
		const lockCount = 40
		for index := range lockCount {
			key := fmt.Sprintf("%01000d", index)
			select {
			case err := <-c.startLock(key, 20):
				require.NoError(t, err)
				acknowledgedKeys = append(acknowledgedKeys, key)
			case <-time.After(blockedPeriod):
			}
		}
		require.InDelta(t, witnessDiskBytes/4/1000, len(acknowledgedKeys), 2)
		successor := c.crash()
		for _, key := range acknowledgedKeys {
			require.EqualValues(t, 20, successor.getLockStartTS(key))
		}
		// The witnesses drop the recovered entries, and so have space again.
		time.Sleep(3 * settlePeriod)
		successor.faults.CutOff()
		require.NoError(t, receive(t, successor.startLock(fmt.Sprintf("%02000d", 0), 20)))
	})
}

func TestSealedWitnessesRefuseDeposedOwner(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.faults.CutOff()
		require.Zero(t, c.depose().getLockStartTS("row"))
		requireBlocked(t, c.startLock("row", 20))
	})
}

func TestRestartedWitnessesRefuseDeposedOwner(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.faults.CutOff()
		c.registryDB.CutOff()
		c.holdRequests(0, 1, 2)
		locked := c.startLock("row", 20)
		requireBlocked(t, locked)
		c.restartWitnesses()
		require.Zero(t, c.depose().getLockStartTS("row"))
		// The owner sends its lock again, to witnesses that have lost their seals.
		c.restartWitnesses()
		c.registryDB.Reconnect()
		time.Sleep(settlePeriod)
		requireBlocked(t, locked)
	})
}

func TestSecondRecoveryRevivesNoUnacknowledgedLock(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.faults.CutOff()
		c.holdRequests(1, 2)
		requireBlocked(t, c.startLock("row", 20))
		slow, first := c.crash(), c.depose()
		time.Sleep(blockedPeriod)

		c.holdRequests(2)
		hold := slow.faults.HoldCommit(faultkv.MatchWrittenKey(commitlog.HeaderKey(c.lease.incarnation)), faultkv.BeforeStore)
		collected := startAsync(func() error {
			_, err := slow.engine.CollectRevokedLogs()
			return err
		})
		receive(t, hold.Reached())
		c.holdRequests(0)
		_, err := first.engine.CollectRevokedLogs()
		hold.Release()
		require.NoError(t, err)
		require.NoError(t, receive(t, collected))
		require.Zero(t, slow.getLockStartTS("row"))
	})
}

func TestWitnessWithOldOrEmptyDiskNeedsBothOthersInRecovery(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
			c.lockWithoutStore("earlier", 20)
			var content []byte
			if time.Sleep(blockedPeriod); !isEmpty {
				content = c.Members[0].Disk.CopyContent()
			}
			c.holdRequests(2)
			c.lockWithoutStore("row", 20)
			successor := c.crash()
			time.Sleep(blockedPeriod)
			c.restartWitness(0, func(disk *witnesstest.Disk) { disk.SetContent(content) })
			c.holdRequests(1)
			require.ErrorContains(t, successor.Load(t.Context()), "need more placement members")
			c.restartWitness(1, nil)
			require.EqualValues(t, 20, successor.getLockStartTS("row"))
		})
	}
}

func TestRollingReplacementOfWitnessesKeepsLocksAndFailover(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.lockWithoutStore("row", 20)
		for index := range c.Members {
			c.restartWitness(index, emptyDisk)
			time.Sleep(settlePeriod)
		}
		c.Members[0].Kill()
		require.EqualValues(t, 20, c.crash().getLockStartTS("row"))
	})
}

func TestReplacedWitnessThatStillRunsIsNotCounted(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.replaceWitness(0)
		time.Sleep(settlePeriod)
		c.faults.CutOff()
		c.holdRequests(0, 2)
		requireBlocked(t, c.startLock("row", 20))
	})
}

func TestPausedOwnerIgnoresQuorumOfReplacedWitnesses(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.faults.CutOff()
		c.registryDB.CutOff()
		c.holdRequests(0, 1, 2)
		locked := c.startLock("row", 20)
		requireBlocked(t, locked)
		replaced := []*witnesstest.Process{c.Members[0].Process, c.Members[1].Process}
		c.replaceWitness(0)
		c.replaceWitness(1)
		c.restartWitness(2, nil)
		c.lease.isLapsed.Store(true)
		require.Zero(t, c.depose().getLockStartTS("row"))
		for _, process := range replaced {
			process.HoldsRequests.Store(false)
		}
		requireBlocked(t, locked)
	})
}

func TestFencedCommitOfWitnessedEntryHasUnknownOutcome(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		for _, member := range c.Members {
			member.HoldsResponses.Store(true)
		}
		c.faults.CutOff()
		locked := c.startLock("row", 20)
		requireBlocked(t, locked)
		successor := c.depose()
		c.faults.Reconnect()
		require.ErrorIs(t, receive(t, locked), ErrUnknownOutcome)
		for _, member := range c.Members {
			member.HoldsResponses.Store(false)
		}
		require.EqualValues(t, 20, successor.getLockStartTS("row"))
	})
}

func TestRefusedCommitOfAnsweredLockEndsTheIncarnation(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.lockWithoutStore("row", 20)
		c.faults.FailCommit(nil, kv.ErrTransactionTooLarge)
		c.faults.Reconnect()
		time.Sleep(blockedPeriod)
		// A running engine would now store a header that needs no witnesses.
		c.client.Close()
		time.Sleep(settlePeriod)
		require.False(t, c.lease.IsValid())
		require.EqualValues(t, 20, c.crash().getLockStartTS("row"))
	})
}

func TestCloseWaitsUntilTheStoreHasWitnessedLock(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		hold := c.faults.HoldCommit(nil, faultkv.BeforeStore)
		t.Cleanup(hold.Release)
		require.NoError(t, receive(t, c.startLock("row", 20)))
		closed := startAsync(func() error { return c.Close(t.Context()) })
		requireBlocked(t, closed)
		hold.Release()
		require.NoError(t, receive(t, closed))
	})
}

// restore returns the owner of a backup that is taken now and restored.
func (c *witnessedCluster) restore() *owner {
	successor, ctx := c.crash(), c.t.Context()
	require.NoError(c.t, witnessproto.Transact(ctx, c.store, func(tx *kv.Transaction) error { return witness.DetachStore(ctx, tx) }))
	return successor
}

func TestRestoredStoreRecoversWithoutWitnesses(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.startLockGrant(25)
		restored := c.restore()
		require.Zero(t, restored.getLockStartTS("row"))
		require.Equal(t, "old", restored.getAt("row", 40))
	})
}

func TestLockGrantAnswersOnlyTheWaiterBeforeTheStore(t *testing.T) {
	for name, run := range map[string]func(c *witnessedCluster) bool{
		"get": func(c *witnessedCluster) bool { return c.getAt("row", 40) == "new" },
		"scan": func(c *witnessedCluster) bool {
			keys, err := c.scanKeys(mvcc.ScanOptions{Timestamp: 40}, func() {})
			return err == nil && len(keys) == 1
		},
		"write without changes": func(c *witnessedCluster) bool { return c.write("row", func(mvcc.Writer, []byte) {}) == nil },
		"refused write": func(c *witnessedCluster) bool {
			return errors.Is(c.Write(c.t.Context(), WriteOptions{Keys: [][]byte{[]byte("row")}}, func(mvcc.Writer) error { return io.EOF }), io.EOF)
		},
		"bulk write": func(c *witnessedCluster) bool { return c.putInBulk("row", 35, "newer") == nil },
	} {
		t.Run(name, func(t *testing.T) {
			runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
				released, hold := c.startLockGrant(25)
				isCorrect := startAsync(func() bool { return run(c) })
				requireBlocked(t, released)
				requireBlocked(t, isCorrect)
				require.Equal(t, "absent", c.getAt("other", 40))
				hold.Release()
				require.NoError(t, receive(t, released))
				require.True(t, receive(t, isCorrect))
			})
		})
	}
}

func TestWriteThatOvertakesWitnessedLockGrantsCopiesThem(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.startLockGrant(25, "secondary")
		c.startLockGrant(35, "other")
		// A waiting command without changes does not delay the holder's.
		requireBlocked(t, startAsync(func() error { return c.write("other", func(mvcc.Writer, []byte) {}) }))
		require.NoError(t, receive(t, startAsync(func() error { return c.put("other", 45, "newer") })))
		restored := c.restore()
		require.Equal(t, "newer", restored.getAt("other", 50))
		require.Equal(t, "new", restored.getAt("secondary", 50))
		require.EqualValues(t, 40, restored.getLockStartTS("row"))
		restored.checkStore()
	})
}

func TestCheckpointWaitsForWitnessedLockGrant(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		_, hold := c.startLockGrant(25)
		checkpointed := startAsync(func() error { return c.Checkpoint(t.Context()) })
		requireBlocked(t, checkpointed)
		hold.Release()
		require.NoError(t, receive(t, checkpointed))
	})
}

func TestWitnessedLockGrantSurvivesCrash(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.startLockGrant(25)
		successor := c.crash()
		require.EqualValues(t, 30, successor.getLockStartTS("row"))
		require.Equal(t, "new", successor.getAt("row", 40))
		require.Equal(t, "old", successor.getAt("row", 20))
		successor.checkStore()
	})
}

func TestWitnessesAreUsedOnlyWhileTheHeaderNeedsThem(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.KillAll()
		c.engine.WaitUntilWitnessesUnneeded()
		c.faults.CutOff()
		c.restartWitnesses()
		time.Sleep(settlePeriod)
		requireBlocked(t, c.startLock("row", 20))
		c.KillAll()
		require.Equal(t, "old", c.crash().getAt("row", 40))
	})
}
