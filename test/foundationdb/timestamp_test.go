package foundationdb

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
	clienttransaction "github.com/tikv/client-go/v2/txnkv/transaction"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const (
	bankTableID  = 9000
	accountCount = 40
	tellerCount  = 6
)

var (
	bankPrefix      = string(codec.EncodeInt([]byte("t"), bankTableID))
	coveragePattern = regexp.MustCompile(`(?m)^covers \S+ \(TSO (\d+)\) to \S+ \(TSO (\d+)\)`)
)

// transfer is an acknowledged transaction, which also wrote receiptKey.
type transfer struct {
	commitTS                 uint64
	receiptKey, payer, payee string
	amount                   int
}

// bank moves amounts between accounts with all three commit protocols.
type bank struct {
	client    *txnkv.Client
	mutex     sync.Mutex
	transfers []transfer
}

func formatAccountKey(index int) string { return fmt.Sprintf("%saccount%02d", bankPrefix, index) }

func (b *bank) runTeller(ctx context.Context, t *testing.T, teller int) {
	random := rand.New(rand.NewPCG(1, uint64(teller)))
	for number := 0; ctx.Err() == nil; number++ {
		accounts := random.Perm(accountCount)
		current := transfer{
			receiptKey: fmt.Sprint(bankPrefix, "receipt", teller, "-", number), payer: formatAccountKey(accounts[0]), payee: formatAccountKey(accounts[1]), amount: 1 + random.IntN(9),
		}
		if err := b.commitTransfer(t.Context(), current, number%3); !tikverr.IsErrWriteConflict(err) && !assert.NoError(t, err) {
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (b *bank) commitTransfer(ctx context.Context, current transfer, protocol int) error {
	transaction, err := b.client.Begin()
	if err != nil {
		return err
	}
	transaction.SetEnableAsyncCommit(protocol > 0)
	transaction.SetEnable1PC(protocol > 1)
	values := map[string]int{current.receiptKey: current.amount, current.payer: -current.amount, current.payee: current.amount}
	for key, change := range values {
		stored, err := transaction.Get(ctx, []byte(key))
		if err != nil && !tikverr.IsErrNotFound(err) {
			return err
		}
		balance, _ := strconv.Atoi(string(stored.Value)) // An absent account has 0.
		if err := transaction.Set([]byte(key), []byte(strconv.Itoa(balance+change))); err != nil {
			return err
		}
	}
	if err := transaction.Commit(ctx); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current.commitTS = clienttransaction.TxnProbe{KVTxn: transaction}.GetCommitTS()
	b.transfers = append(b.transfers, current)
	return nil
}

// computeState replays the acknowledged transfers up to timestamp.
func (b *bank) computeState(timestamp uint64) map[string]int {
	state := map[string]int{}
	for _, current := range b.transfers {
		if current.commitTS <= timestamp {
			state[current.receiptKey] = current.amount
			state[current.payer] -= current.amount
			state[current.payee] += current.amount
		}
	}
	return state
}

func (b *bank) getTimestamp(t *testing.T) uint64 {
	timestamp, err := b.client.GetTimestamp(t.Context())
	require.NoError(t, err)
	return timestamp
}

// prewriteKeys locks two keys of different regions with the value 1, as a client that then stalls or crashes.
func (b *bank) prewriteKeys(t *testing.T, name string, isAsync bool, ttl time.Duration) (keys [][]byte, startTS uint64) {
	keys, startTS = [][]byte{[]byte(bankPrefix + "a-" + name), []byte(bankPrefix + "z-" + name)}, b.getTimestamp(t)
	for _, key := range keys {
		request := &kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte("1")}}, PrimaryLock: keys[0], StartVersion: startTS, LockTtl: uint64(ttl.Milliseconds()),
		}
		if isAsync {
			request.UseAsyncCommit, request.Secondaries, request.MinCommitTs = true, keys[1:], startTS+1
		}
		require.Empty(t, testcluster.SendRequest(t.Context(), t, b.client, key, tikvrpc.CmdPrewrite, request).(*kvrpcpb.PrewriteResponse).Errors)
	}
	return keys, startTS
}

func (b *bank) commitKey(t *testing.T, key []byte, startTS, commitTS uint64) {
	request := &kvrpcpb.CommitRequest{Keys: [][]byte{key}, StartVersion: startTS, CommitVersion: commitTS}
	require.Nil(t, testcluster.SendRequest(t.Context(), t, b.client, key, tikvrpc.CmdCommit, request).(*kvrpcpb.CommitResponse).Error)
}

func readBank(t *testing.T, c *launcher.Cluster) map[string]int {
	state := map[string]int{}
	withClient(t, c, func(client *txnkv.Client) {
		transaction, err := client.Begin()
		require.NoError(t, err)
		iterator, err := transaction.Iter([]byte(bankPrefix), []byte(bankPrefix+"\xff"))
		for ; err == nil && iterator.Valid(); err = iterator.Next() {
			state[string(iterator.Key())], _ = strconv.Atoi(string(iterator.Value()))
		}
		require.NoError(t, err)
	})
	return state
}

// startContinuousBackup returns the function that kills `kvbridge backup follow`.
func (f *backupFixture) startContinuousBackup() (kill func()) {
	var output bytes.Buffer
	command := f.newSectionCommand("Back up")
	command.SysProcAttr, command.Stdout, command.Stderr = &syscall.SysProcAttr{Setpgid: true}, &output, &output
	require.NoError(f.t, command.Start())
	kill = sync.OnceFunc(func() {
		_, _ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL), command.Wait()
		f.t.Logf("Back up:\n%s", &output)
	})
	f.t.Cleanup(kill)
	require.Eventually(f.t, func() bool {
		status, _ := exec.Command("fdbbackup", "status", "-C", f.source.clusterFile).Output()
		return strings.Contains(string(status), "is restorable")
	}, backupTimeout, time.Second)
	f.selectBackup()
	return kill
}

// waitForCoverage returns the first timestamp of the backup, once that covers timestamp.
func (f *backupFixture) waitForCoverage(timestamp uint64) (firstTS uint64) {
	require.EventuallyWithT(f.t, func(attempt *assert.CollectT) {
		output, err := f.newSectionCommand("Verify").CombinedOutput()
		match := coveragePattern.FindStringSubmatch(string(output))
		require.True(attempt, err == nil && match != nil, "%s", output)
		firstTS, _ = strconv.ParseUint(match[1], 10, 64)
		lastTS, _ := strconv.ParseUint(match[2], 10, 64)
		require.GreaterOrEqual(attempt, lastTS, timestamp)
	}, backupTimeout, time.Second)
	return firstTS
}

// killRestoreAtFlashback kills the command when the data has its first new identity.
func (f *backupFixture) killRestoreAtFlashback(target *privateServer, arguments ...string) {
	command := target.newCommand(f.t, append([]string{"restore", f.getBackupURL()}, arguments...)...)
	log, err := command.StderrPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, command.Start())
	for lines := bufio.NewScanner(log); lines.Scan() && !strings.Contains(lines.Text(), "undoing the later commits"); {
		f.t.Log(lines.Text())
	}
	killCommand(f.t, command)
}

func TestRestoreToATimestampUnderLoad(t *testing.T) {
	f := startBackupFixture(t)
	client, err := txnkv.NewClient(f.original.GetPDAddresses())
	require.NoError(t, err)
	defer client.Close()
	b := &bank{client: client}
	_, err = client.SplitRegions(t.Context(), [][]byte{[]byte(bankPrefix + "account10"), []byte(bankPrefix + "y")}, true, nil)
	require.NoError(t, err)
	earlyTS := b.getTimestamp(t)
	killFollow := f.startContinuousBackup()
	f.runSection("Save etcd")

	ctx, stopTellers := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopTellers()
	for teller := range tellerCount {
		load.Go(func() { b.runTeller(ctx, t, teller) })
	}
	load.Go(func() {
		output, err := exec.CommandContext(t.Context(), launchertest.Binary, append(getFreightArguments(f.original, "run"), "--rate", "200", "--duration", "15s")...).CombinedOutput()
		assert.NoError(t, err, "%s", output)
	})
	time.Sleep(5 * time.Second)
	delayedKeys, delayedStartTS := b.prewriteKeys(t, "delayed", false, time.Minute)
	lateKeys, lateStartTS := b.prewriteKeys(t, "late", false, time.Minute)
	asyncKeys, _ := b.prewriteKeys(t, "async", true, time.Millisecond)
	b.prewriteKeys(t, "abandoned", false, time.Millisecond)
	delayedCommitTS := b.getTimestamp(t)
	time.Sleep(3 * time.Second)
	// The target is a commit timestamp itself.
	b.mutex.Lock()
	targetTS := b.transfers[len(b.transfers)-1].commitTS
	b.mutex.Unlock()
	require.Greater(t, targetTS, delayedCommitTS)
	time.Sleep(3 * time.Second)
	// Both transactions commit only their primary key, and after the target. The first does so with an earlier timestamp.
	b.commitKey(t, delayedKeys[0], delayedStartTS, delayedCommitTS)
	b.commitKey(t, lateKeys[0], lateStartTS, b.getTimestamp(t))
	putProbe(t, f.original, "new")
	firstTS := f.waitForCoverage(targetTS)
	stopTellers()
	load.Wait()
	expected := b.computeState(targetTS)
	for _, key := range append(delayedKeys, asyncKeys...) {
		expected[string(key)] = 1
	}
	t.Logf("%d keys at the target, after %d transfers in all", len(expected), len(b.transfers))

	f.environment = append(f.environment, fmt.Sprint("TIME=", targetTS), fmt.Sprint("TABLE_ID=", bankTableID))
	require.Greater(t, len(readBank(t, f.original)), len(expected))
	f.runSection("Restore one table")
	require.Equal(t, expected, readBank(t, f.original))
	requireProbe(t, f.original, "new")

	killFollow()
	f.original.KillNodes()
	f.source.kill()
	target := startPrivateServer(t)
	config := f.selectTarget(target, connect.DefaultKeyPrefix)
	for _, outside := range []string{fmt.Sprint(earlyTS), oracle.GetTimeFromTS(targetTS).Add(time.Hour).Format(time.RFC3339)} {
		target.requireFailure(t, fmt.Sprintf("(TSO %d) to ", firstTS), "restore", f.getBackupURL(), "--timestamp", outside)
	}
	target.requireEmpty(t)
	f.killRestoreAtFlashback(target, "--timestamp", fmt.Sprint(targetTS))
	requireNodeRefusal(t, config, "has not finished")
	target.requireFailure(t, "has not finished", "check")
	target.requireFailure(t, "repeat that command", "restore", f.getBackupURL())
	f.runSection("To a timestamp")
	restored := f.startRestoredCluster(config)
	require.Equal(t, expected, readBank(t, restored))
	requireProbe(t, restored, "old")

	// The original returns, and loses the table with all its versions.
	f.source.start(t, f.source.address)
	require.NoError(t, f.original.StartNodes(t.Context()))
	withClient(t, f.original, func(client *txnkv.Client) {
		require.NoError(t, client.UnsafeDestroyRange(t.Context(), []byte(bankPrefix), []byte(bankPrefix+"\xff")))
	})
	require.Empty(t, readBank(t, f.original))
	f.runSection("From a backup")
	require.Equal(t, expected, readBank(t, f.original))
	requireProbe(t, f.original, "new")
	runProgram(t, launchertest.Binary, getFreightArguments(f.original, "check")...)
}
