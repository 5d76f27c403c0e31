package fencedstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/retry"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Versions lets commands reuse a recent store version in place of asking
// the store for a fresh one.
type Versions struct {
	// Latest covers every published write of this engine, and everything that was
	// committed before one of its ranges was loaded.
	Latest atomicmax.Value[kv.Version]
	// Applied follows Latest by one or two versionLagIntervals. Storage has usually
	// reached it, so a read at it does not wait.
	Applied atomicmax.Value[kv.Version]
	// Verified is a version at which the fence was not revoked. A commit that
	// reads at it and conflicts on the fence cannot land after a revocation.
	Verified atomicmax.Value[kv.Version]
}

// RaiseVerified takes a version at which the fence was held.
func (v *Versions) RaiseVerified(version kv.Version) {
	v.Latest.Raise(version)
	v.Verified.Raise(version)
}

// readContext bounds store reads by the lease and Store.ReadTimeout. Reads
// share one, because a timer for each read costs more than the read.
type readContext struct {
	parent, ctx context.Context
	cancel      context.CancelFunc
}

// GetReadContext returns the context for a store read.
func (s *Store) GetReadContext() context.Context {
	current := s.readContext.Load()
	if current != nil && current.parent == s.Lease.Context() && current.ctx.Err() == nil {
		return current.ctx
	}
	return s.renewReadContext()
}

// renewReadContext leaves the previous context to its own timeout.
func (s *Store) renewReadContext() context.Context {
	renewed := &readContext{parent: s.Lease.Context()}
	renewed.ctx, renewed.cancel = context.WithTimeout(renewed.parent, s.ReadTimeout)
	s.readContext.Store(renewed)
	return renewed.ctx
}

const versionLagInterval = 250 * time.Millisecond

// keepVersionFresh advances the applied version, and keeps an idle engine's versions
// inside the store's window.
func (s *Store) keepVersionFresh() {
	const ticksPerRefresh = int(time.Second / versionLagInterval)
	ticker := clock.NewTicker(versionLagInterval)
	defer ticker.Stop()
	var previousLatest, previousVerified kv.Version
	for tickCount := 1; ; tickCount++ {
		select {
		case <-s.Lifetime.Done():
			return
		case <-ticker.C:
		}
		s.Versions.Applied.Raise(previousLatest)
		if previousLatest = s.Versions.Latest.Load(); tickCount%ticksPerRefresh != 0 {
			continue
		}
		s.renewReadContext()
		if s.Versions.Verified.Load() == previousVerified {
			s.StartRefresh()
		}
		previousVerified = s.Versions.Verified.Load()
	}
}

// ReadFresh runs the queries at a fresh version, retrying until ctx ends.
func (s *Store) ReadFresh(ctx context.Context, queries ...kv.Query) (kv.Version, []kv.Result, error) {
	for attempt := 0; ; attempt++ {
		var results []kv.Result
		version, err := s.DB.GetReadVersion(ctx, kv.PriorityImmediate)
		if err == nil {
			results, err = s.DB.Read(ctx, version, queries)
		}
		if !kv.IsRetryable(err) {
			return version, results, err
		}
		if err := Backoff.Sleep(ctx, attempt); err != nil {
			return 0, nil, err
		}
	}
}

// MakeFenceQuery returns the query whose result VerifyFence takes.
func (s *Store) MakeFenceQuery() kv.Query {
	return kv.Query{Begin: s.Lease.Fence().Key}
}

// VerifyFence takes the fence as it was read at version.
func (s *Store) VerifyFence(version kv.Version, fence kv.Result) error {
	if len(fence.Pairs) == 0 || !bytes.Equal(fence.Pairs[0].Value, s.Lease.Fence().Value) {
		s.Lease.OnFenced()
		return ErrNotOwner
	}
	s.Versions.RaiseVerified(version)
	return nil
}

// TranslateReadError hides a store error, whose type must not reach a client.
func (s *Store) TranslateReadError(err error) error {
	if errors.Is(err, context.Canceled) || s.CheckLease() != nil {
		return ErrNotOwner
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
}

// Backoff paces the retries of store calls. The first retries are immediate,
// because most failures are one expired version or one conflict.
var Backoff = retry.Backoff{ImmediateCount: 2, InitialDelay: time.Millisecond, MaxDelay: 64 * time.Millisecond}
