package connect

import (
	"context"
	"errors"
	"time"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/continuity"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// BackEnd is a store that reports Location.InstanceID and Location.Addresses.
type BackEnd interface {
	kv.DB
	GetLocation(ctx context.Context) (instanceID string, addresses []string, err error)
}

// LocatedStore is the view of a back end under a key prefix, with access to its Binding.
type LocatedStore struct {
	kv.DB
	backEnd   BackEnd
	keyPrefix []byte
}

// OpenLocated is Open for a prefix that a cluster uses. It accepts restored data.
func (c Config) OpenLocated(ctx context.Context, security transport.Security) (*LocatedStore, error) {
	return openWith(ctx, c, security, func(backEnd BackEnd) (*LocatedStore, error) { return AttachLocated(ctx, backEnd, c.KeyPrefix) })
}

// AttachLocated is OpenLocated on an open back end.
func AttachLocated(ctx context.Context, backEnd BackEnd, keyPrefix string) (*LocatedStore, error) {
	return attachLocated(ctx, backEnd, keyPrefix, true)
}

func attachLocated(ctx context.Context, backEnd BackEnd, keyPrefix string, mustExist bool) (*LocatedStore, error) {
	db, err := attach(ctx, backEnd, keyPrefix, mustExist)
	if err != nil {
		return nil, err
	}
	return &LocatedStore{DB: db, backEnd: backEnd, keyPrefix: []byte(keyPrefix)}, nil
}

func transact(ctx context.Context, db kv.DB, run func(*kv.Transaction) error) error {
	_, err := kv.Transact(ctx, db, kv.TransactOptions{Priority: kv.PriorityImmediate, RetryUnknown: true}, run)
	return err
}

func (s *LocatedStore) readBinding(ctx context.Context, transaction *kv.Transaction) (binding Binding, actual Location, err error) {
	actual.KeyPrefix = s.keyPrefix
	if actual.InstanceID, actual.Addresses, err = s.backEnd.GetLocation(ctx); err == nil {
		binding, err = readBinding(ctx, transaction, actual)
	}
	return binding, actual, err
}

// LoadBinding returns the stored binding and the store's actual location.
func (s *LocatedStore) LoadBinding(ctx context.Context) (binding Binding, actual Location, err error) {
	err = transact(ctx, s, func(transaction *kv.Transaction) error {
		binding, actual, err = s.readBinding(ctx, transaction)
		return err
	})
	return binding, actual, err
}

// updateBinding stores what the idempotent modify makes of the binding.
func (s *LocatedStore) updateBinding(ctx context.Context, modify func(*kv.Transaction, *Binding, Location) error) error {
	return transact(ctx, s, func(transaction *kv.Transaction) error {
		binding, actual, err := s.readBinding(ctx, transaction)
		if err != nil {
			return err
		}
		if err := modify(transaction, &binding, actual); err != nil {
			return err
		}
		return writeBinding(ctx, transaction, binding)
	})
}

// BlockNodes stops every node that uses the data, and refuses new ones until ResetBinding.
func (s *LocatedStore) BlockNodes(ctx context.Context, reason string) error {
	return transact(ctx, s, func(transaction *kv.Transaction) error { return s.writeBlockedBinding(ctx, transaction, reason) })
}

func (s *LocatedStore) writeBlockedBinding(ctx context.Context, transaction *kv.Transaction, reason string) error {
	binding, _, err := s.readBinding(ctx, transaction)
	if err != nil {
		return err
	}
	blockNodes(transaction, &binding, reason)
	return writeBinding(ctx, transaction, binding)
}

// borrowedStore leaves its store open.
type borrowedStore struct{ kv.DB }

func (borrowedStore) Close() error { return nil }

// BeginReset is BlockNodes in a transaction that check can refuse. The returned view fails with
// continuity.ErrRolledBack after any later BeginReset. Closing it leaves s open.
func (s *LocatedStore) BeginReset(ctx context.Context, check func(*kv.Transaction) error) (*LocatedStore, error) {
	guard, err := continuity.Start(ctx, borrowedStore{s.DB}, func(transaction *kv.Transaction) error {
		if err := check(transaction); err != nil {
			return err
		}
		return s.writeBlockedBinding(ctx, transaction, "a reset of the identity has not finished")
	})
	if err != nil {
		return nil, err
	}
	return &LocatedStore{DB: guard, backEnd: s.backEnd, keyPrefix: s.keyPrefix}, nil
}

func blockNodes(transaction *kv.Transaction, binding *Binding, reason string) {
	continuity.RevokeGuards(transaction)
	binding.BlockReason = reason
}

// ResetBinding admits nodes at the actual location. The data must have a new identity.
func (s *LocatedStore) ResetBinding(ctx context.Context) error {
	return s.resetBinding(ctx, false)
}

// ResetBindingForRestore is ResetBinding that keeps the PendingCopy, and so admits only the nodes with its Config.RestoreTag.
func (s *LocatedStore) ResetBindingForRestore(ctx context.Context) error {
	return s.resetBinding(ctx, true)
}

func (s *LocatedStore) resetBinding(ctx context.Context, keepsPendingCopy bool) error {
	return s.updateBinding(ctx, func(transaction *kv.Transaction, binding *Binding, actual Location) error {
		if err := adoptFormat2Binding(ctx, transaction, *binding); err != nil {
			return err
		}
		restoreTag := binding.PendingCopy.RestoreTag
		*binding = Binding{Location: actual, ResetTime: time.Now().UTC()}
		if keepsPendingCopy {
			binding.ResetRestoreTag = restoreTag
		} else {
			transaction.Clear([]byte(pendingCopyKey))
		}
		return nil
	})
}

// ConfirmMove records the store's new addresses. It refuses data whose location
// differs in any other way.
func (s *LocatedStore) ConfirmMove(ctx context.Context) error {
	return s.updateBinding(ctx, func(_ *kv.Transaction, binding *Binding, actual Location) error {
		binding.Addresses = actual.Addresses
		return binding.CheckLocation(actual)
	})
}

// errNoUpdate ends updateBinding without a write.
var errNoUpdate = errors.New("binding needs no update")
