// Package fencedstore is the store as one adapter incarnation uses it: with its lease, its
// fence and the store versions that it has seen. It defines the errors of all engine packages.
package fencedstore

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Every error but ErrUnknownOutcome means that the command was not applied.
var (
	// ErrRangeClosed means that the region has split, merged or moved.
	ErrRangeClosed = errors.New("region range is closed")
	// ErrNotOwner means that the lease has lapsed or the fence was revoked.
	ErrNotOwner = errors.New("adapter does not hold its lease")
	// ErrUnavailable means that the store did not answer a read in time.
	ErrUnavailable = errors.New("store is unavailable")
	// ErrKeyOutOfRange means that a key lies outside the region.
	ErrKeyOutOfRange = errors.New("key is outside the region")
	// ErrUnknownOutcome means that the command may be applied, now or later.
	ErrUnknownOutcome = errors.New("outcome of the write is unknown")
)

// Lease is the right of one adapter incarnation to serve its regions.
type Lease interface {
	// Incarnation is unique in the cluster and never reused.
	Incarnation() uint64
	// Fence returns the fence key and the value that it holds until it is
	// revoked. Revocation must write-conflict on the key.
	Fence() kv.Pair
	// IsValid reports whether the fence is certain not to be revoked yet. It can
	// turn true again after a store outage.
	IsValid() bool
	// Context is cancelled once the lease has lapsed for so long that callers
	// should stop waiting. A renewal replaces it.
	Context() context.Context
	// OnFenced reports that the fence was found revoked. It must not block.
	OnFenced()
	// IsRevoked reports whether another incarnation can never write again. It is true
	// for every revoked one that owned a region of an opened range.
	IsRevoked(incarnation uint64) bool
}

// Store is safe for concurrent use. Its exported fields do not change after Open.
type Store struct {
	DB    kv.DB
	Lease Lease
	// Events runs the completions of asynchronous calls. Its driver must not call a method that waits.
	Events *eventqueue.Queue
	// ReadTimeout is how long a read waits for the store before ErrUnavailable.
	ReadTimeout time.Duration
	// Lifetime ends at Close.
	Lifetime context.Context
	Versions Versions

	cancel      context.CancelFunc
	readContext atomic.Pointer[readContext]
	refresher   *refresher
}

// Open returns the store of the incarnation that lease belongs to.
func Open(db kv.DB, lease Lease, readTimeout time.Duration) *Store {
	s := &Store{DB: db, Lease: lease, Events: eventqueue.New(), ReadTimeout: readTimeout}
	s.refresher = &refresher{store: s}
	s.Events.AddSource(s.refresher)
	s.Lifetime, s.cancel = context.WithCancel(context.Background())
	go s.keepVersionFresh()
	return s
}

// Close ends Lifetime. It does not close DB.
func (s *Store) Close() {
	s.cancel()
}

// StartRead is kv.StartRead on DB and Events. Reads that share ctx, as from GetReadContext, cost less.
func (s *Store) StartRead(ctx context.Context, version kv.Version, queries []kv.Query, onDone func([]kv.Result, error)) {
	kv.StartRead(ctx, s.DB, s.Events, version, queries, onDone)
}

// CheckLease returns ErrNotOwner unless the fence is certain not to be revoked yet.
func (s *Store) CheckLease() error {
	if !s.Lease.IsValid() || s.Lifetime.Err() != nil {
		return ErrNotOwner
	}
	return nil
}

// Wait returns nil once outcome is resolved, or an error when ctx ends or the lease is lost.
func (s *Store) Wait(ctx context.Context, outcome *future.Future) error {
	if outcome.Suspend(ctx) {
		return nil
	}
	select {
	case <-outcome.Done():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.Lease.Context().Done():
		return ErrNotOwner
	}
}

// WaitForResult is Wait that also returns the error of outcome.
func (s *Store) WaitForResult(ctx context.Context, outcome *future.Future) error {
	if err := s.Wait(ctx, outcome); err != nil {
		return err
	}
	return outcome.Err()
}

// WaitForCommit returns the result of a write that has begun to commit. When the lease
// is lost it returns ErrUnknownOutcome, and the write continues until it is settled.
func (s *Store) WaitForCommit(outcome *future.Future) error {
	if s.Wait(context.Background(), outcome) != nil {
		return ErrUnknownOutcome
	}
	return outcome.Err()
}
