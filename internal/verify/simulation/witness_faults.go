package simulation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/witness/witnesstest"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

const maxLockAttempts = 6

// witnessFaults each coincide with the crash of an owner. They must share one schedule.
var witnessFaults = []fault{
	newWitnessFault("witness_killed", (*injection).killWitness),
	newWitnessFault("witness_frozen", (*injection).freezeWitness),
	newWitnessFault("witness_cut_off", (*injection).cutOffWitness),
	newWitnessFault("witness_full", (*injection).fillWitnessDisk),
	newWitnessFault("witness_old_disk", (*injection).revertWitnessDisk),
	newWitnessFault("witness_empty_disk", (*injection).emptyWitnessDisk),
	newWitnessFault("witness_rolling_restart", (*injection).restartWitnessesInTurn),
	newWitnessFault("power_loss", (*injection).cutPower),
}

// lockProbe is a pessimistic lock whose store commit does not land before its owner's crash.
type lockProbe struct {
	*injection
	client      *tikv.KVStore
	rawKey      []byte
	startTS     uint64
	commit      *faultkv.Hold
	isWitnessed bool
}

// newWitnessFault returns a fault that takes effect if only witnesses had the probe's
// lock, which must then survive. inject calls lockProbe.lockAndCrash once.
func newWitnessFault(name string, inject func(*injection, *lockProbe)) fault {
	return fault{name, func(i *injection) bool {
		probe := &lockProbe{injection: i}
		var err error
		probe.client, err = i.cluster.connectClient(context.Background())
		requireNoError("connect a client", err)
		defer func() { requireNoError("close a client", probe.client.Close()) }()
		// Garbage collection would resolve the lock.
		placement := i.cluster.placement
		probe.startTS = placement.allocateTimestamp()
		placement.setServiceSafePoint("lock_probe", probe.startTS-1)
		defer placement.setServiceSafePoint("lock_probe", maxTimestamp)

		inject(i, probe)
		if probe.isWitnessed {
			defer probe.commit.Release()
			retryUntilSuccess("read the lock on "+string(probe.rawKey), probe.verifyLock)
		}
		return probe.isWitnessed
	}}
}

func (p *lockProbe) sendRequest(ctx context.Context, command tikvrpc.CmdType, request any) (any, error) {
	backoffer := tikv.NewBackoffer(ctx, int(operationTimeout.Milliseconds()))
	location, err := p.client.GetRegionCache().LocateKey(backoffer, p.rawKey)
	if err != nil {
		return nil, err
	}
	response, err := p.client.SendReq(backoffer, tikvrpc.NewRequest(command, request), location.Region, operationTimeout)
	if err != nil {
		return nil, err
	}
	regionError, err := response.GetRegionError()
	if regionError != nil {
		return nil, fmt.Errorf("region error: %v", regionError)
	}
	return response.Resp, err
}

// lockAndCrash crashes an owner as soon as it has acknowledged a lock that the store lacks.
// That can take several attempts, since an adapter without recent writes uses no witnesses.
func (p *lockProbe) lockAndCrash(whileDown func()) {
	for range maxLockAttempts {
		p.rawKey = fmt.Appendf(nil, "probe/%016x", p.random.Uint64())
		p.key = topology.EncodeKey(p.rawKey)
		if _, p.owner = p.findOwner(); p.owner == nil {
			return
		}
		p.commit = p.owner.db.HoldCommit(faultkv.MatchWrittenData(p.rawKey), faultkv.BeforeStore)
		if p.isWitnessed = p.requestLock(); p.isWitnessed {
			p.crashDuring(p.owner, whileDown)
			return
		}
		p.commit.Release()
	}
}

// requestLock reports whether the lock was acknowledged although its commit is held.
func (p *lockProbe) requestLock() bool {
	ctx, cancel := context.WithTimeout(context.Background(), triggerTimeout)
	defer cancel()
	response, err := p.sendRequest(ctx, tikvrpc.CmdPessimisticLock, &kvrpcpb.PessimisticLockRequest{
		Mutations:   []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: p.rawKey}},
		PrimaryLock: p.rawKey, StartVersion: p.startTS, ForUpdateTs: p.startTS,
	})
	if err != nil || len(response.(*kvrpcpb.PessimisticLockResponse).Errors) > 0 {
		return false
	}
	select {
	case <-p.commit.Reached():
		return true
	case <-ctx.Done():
		return false
	}
}

func (p *lockProbe) verifyLock(ctx context.Context) error {
	response, err := p.sendRequest(ctx, tikvrpc.CmdMvccGetByKey, &kvrpcpb.MvccGetByKeyRequest{Key: p.rawKey})
	if err != nil {
		return err
	}
	records := response.(*kvrpcpb.MvccGetByKeyResponse)
	if records.GetInfo().GetLock().GetStartTs() != p.startTS {
		failRun("violation of durability: key %s has lost the acknowledged lock of transaction %d: %v", p.rawKey, p.startTS, records)
	}
	return nil
}

func (i *injection) chooseWitness() *witnesstest.Member {
	return choose(i.random, i.cluster.witnesses.Members...)
}

func startWitnesses(members ...*witnesstest.Member) {
	for _, member := range members {
		retryUntilSuccess("start a witness", member.Start)
	}
}

func (i *injection) killWitness(probe *lockProbe) {
	probe.lockAndCrash(func() {
		member := i.chooseWitness()
		member.Kill()
		i.waitForOutage()
		startWitnesses(member)
	})
}

// crashWithFlags sets a witness's fault flags from some time before the owner's crash until its restart.
func (i *injection) crashWithFlags(probe *lockProbe, flags ...*atomic.Bool) {
	for _, flag := range flags {
		flag.Store(true)
		defer flag.Store(false)
	}
	i.sleepUpTo(triggerTimeout)
	probe.lockAndCrash(i.waitForOutage)
}

func (i *injection) freezeWitness(probe *lockProbe) {
	member := i.chooseWitness()
	i.crashWithFlags(probe, &member.HoldsRequests, &member.HoldsResponses)
}

// cutOffWitness blocks one direction.
func (i *injection) cutOffWitness(probe *lockProbe) {
	member := i.chooseWitness()
	i.crashWithFlags(probe, choose(i.random, &member.HoldsRequests, &member.HoldsResponses))
}

func (i *injection) fillWitnessDisk(probe *lockProbe) {
	i.crashWithFlags(probe, &i.chooseWitness().Disk.IsFull)
}

func (i *injection) revertWitnessDisk(probe *lockProbe) {
	i.replaceWitnessDisk(probe, i.cluster.witnesses.Members[0].Disk.CopyContent())
}

func (i *injection) emptyWitnessDisk(probe *lockProbe) { i.replaceWitnessDisk(probe, nil) }

// replaceWitnessDisk leaves the lock on one witness, which responds last. The guarantees
// allow one bad disk at a time, so it is always the first member's.
func (i *injection) replaceWitnessDisk(probe *lockProbe, content []byte) {
	members := i.cluster.witnesses.Members
	members[2].HoldsRequests.Store(true)
	defer members[2].HoldsRequests.Store(false)
	probe.lockAndCrash(func() {
		members[0].Kill()
		members[0].Disk.SetContent(content)
		members[1].HoldsRequests.Store(true)
		defer members[1].HoldsRequests.Store(false)
		i.sleepUpTo(triggerTimeout)
		startWitnesses(members[0])
		members[2].HoldsRequests.Store(false)
		i.waitForOutage()
	})
}

func (i *injection) restartWitnessesInTurn(probe *lockProbe) {
	var crash sync.WaitGroup
	defer crash.Wait()
	crash.Go(func() {
		i.sleepUpTo(maxOutage / 2)
		probe.lockAndCrash(i.waitForOutage)
	})
	for _, member := range i.cluster.witnesses.Members {
		member.Kill()
		i.sleepUpTo(maxOutage / 4)
		startWitnesses(member)
		i.sleepUpTo(maxOutage / 8)
	}
}

// cutPower crashes every adapter and witness, and starts a recovery of the store.
func (i *injection) cutPower(probe *lockProbe) {
	probe.lockAndCrash(func() {
		i.cluster.witnesses.KillAll()
		var restarts sync.WaitGroup
		defer restarts.Wait()
		for _, p := range i.cluster.listProcesses() {
			restarts.Go(func() { i.crashDuring(p, i.waitForOutage) })
		}
		for _, member := range i.cluster.witnesses.Members {
			restarts.Go(func() {
				i.waitForOutage()
				startWitnesses(member)
			})
		}
		requireNoError("start a store recovery", i.cluster.routerDB.StartRecovery(context.Background(), drawDuration(i.random, maxOutage)))
	})
}
