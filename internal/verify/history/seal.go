package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
)

const backoffMilliseconds = 20_000

// digest is what remains of a checked round.
type digest struct {
	prefix string
	values map[string]string
	// changes holds all versions of each key. sealTS was issued after the last of them.
	changes map[string][]change
	sealTS  uint64
	// lateRequests arrive just before the values are read again, usually after garbage collection has passed the round.
	lateRequests []delayedRequest
}

// seal makes the state of the round's keys final, and reads it. It commits a
// transaction that locks every key: that resolves all other locks, and makes any
// prewrite that is still in flight fail with a conflict.
func (c *Checker) seal(store *tikv.KVStore, r *round) error {
	s := &session{checker: c, round: r, store: store}
	if err := s.begin(&transactionRecord{mode: pessimistic, lockTTL: longLockTTL, remainingWriteCount: -1}); err != nil {
		return err
	}
	_, err := s.lockKeys(func() []string { return r.keys })
	if s.commitOrRollBack(err); s.record.outcome != committed {
		return errors.New(s.record.errorText)
	}
	if err := s.begin(&transactionRecord{mode: optimistic}); err != nil {
		return err
	}
	if err := s.readSnapshot(r.keys); err != nil {
		return err
	}
	r.finalValues, r.versions, r.lockCommits = map[string]string{}, map[string][]version{}, map[uint64]uint64{}
	for _, final := range s.record.reads {
		versions, err := fetchVersions(store, final.key)
		if err != nil {
			return err
		}
		r.finalValues[final.key] = final.value
		for _, v := range versions {
			if v.kind == kvrpcpb.Op_Lock {
				r.lockCommits[v.startTS] = v.commitTS
			} else {
				r.versions[final.key] = append(r.versions[final.key], v)
			}
		}
	}
	return nil
}

// fetchVersions returns the commit records that the cluster stores for key, oldest first.
func fetchVersions(store *tikv.KVStore, key string) ([]version, error) {
	backoffer := tikv.NewBackofferWithVars(context.Background(), backoffMilliseconds, nil)
	for {
		location, err := store.GetRegionCache().LocateKey(backoffer, []byte(key))
		if err != nil {
			return nil, err
		}
		request := tikvrpc.NewRequest(tikvrpc.CmdMvccGetByKey, &kvrpcpb.MvccGetByKeyRequest{Key: []byte(key)})
		response, err := store.SendReq(backoffer, request, location.Region, tikv.ReadTimeoutShort)
		if err != nil {
			return nil, err
		}
		reply := response.Resp.(*kvrpcpb.MvccGetByKeyResponse)
		if reply.RegionError != nil {
			if err := backoffer.Backoff(tikv.BoRegionMiss(), errors.New(reply.RegionError.String())); err != nil {
				return nil, err
			}
			continue
		}
		if reply.Error != "" {
			return nil, fmt.Errorf("MvccGetByKey: %s", reply.Error)
		}
		var versions []version
		for _, write := range slices.Backward(reply.Info.GetWrites()) {
			if write.Type != kvrpcpb.Op_Rollback {
				versions = append(versions, version{write.Type, write.StartTs, write.CommitTs})
			}
		}
		return versions, nil
	}
}

// verifyAndDelete checks a round's change feed and reads its keys again, long after the round, and then deletes them.
func (c *Checker) verifyAndDelete(store *tikv.KVStore, d digest) error {
	if err := c.verifyChangeFeed(d); err != nil {
		return err
	}
	deliverLate(d.lateRequests)
	c.updateReport(func(r *Report) { r.DelayedCount += int64(len(d.lateRequests)) })
	ctx := context.Background()
	err := retry(func() error {
		timestamp, err := c.getTimestamp(ctx, store)
		if err != nil {
			return err
		}
		values, err := store.GetSnapshot(timestamp).BatchGet(ctx, toBytes(slices.Sorted(maps.Keys(d.values))))
		if err != nil {
			return err
		}
		for key, expected := range d.values {
			if actual := string(abbreviate(values[key].Value)); actual != expected {
				return newViolation(Durability, "key %s had the final value %q, and has %q at %d", key, expected, actual, timestamp)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return retry(func() error {
		_, err := store.DeleteRange(ctx, []byte(d.prefix), getLimit(d.prefix), 1)
		return err
	})
}
