package connect

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/continuity"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	addressPollInterval = time.Second
	bindingTimeout      = 3 * time.Second
)

// NodeStore is the store as an adapter or a placement member uses it. The node
// must stop once Done is closed; Close then returns the reason.
type NodeStore struct {
	*continuity.Guard
	located        *LocatedStore
	originalPrefix []byte
	// resetTime is Binding.ResetTime as of the start.
	resetTime   time.Time
	stopMonitor context.CancelFunc
	monitorDone chan struct{}
}

// OpenForNode is Open for a process that serves clients. It refuses restored or
// copied data with ErrRestored. If the prefix is unused, it calls checkCreation
// first, whose error it returns unless another node has taken the prefix meanwhile.
func (c Config) OpenForNode(ctx context.Context, security transport.Security, checkCreation func(context.Context) error) (*NodeStore, error) {
	return openWith(ctx, c, security, func(backEnd BackEnd) (*NodeStore, error) {
		return c.AttachForNode(ctx, backEnd, checkCreation)
	})
}

// AttachForNode is OpenForNode on an open back end.
func AttachForNode(ctx context.Context, backEnd BackEnd, keyPrefix string, checkCreation func(context.Context) error) (*NodeStore, error) {
	return Config{KeyPrefix: keyPrefix}.AttachForNode(ctx, backEnd, checkCreation)
}

// AttachForNode is the function of that name with c.KeyPrefix and c.RestoreTag.
func (c Config) AttachForNode(ctx context.Context, backEnd BackEnd, checkCreation func(context.Context) error) (*NodeStore, error) {
	keyPrefix := c.KeyPrefix
	located, err := AttachLocated(ctx, backEnd, keyPrefix)
	if errors.Is(err, ErrNoCluster) {
		refusal := checkCreation(ctx)
		if located, err = attachLocated(ctx, backEnd, keyPrefix, refusal != nil); errors.Is(err, ErrNoCluster) {
			err = fmt.Errorf("%w: %w", err, refusal)
		}
	}
	if err != nil {
		return nil, err
	}
	s := &NodeStore{located: located, monitorDone: make(chan struct{})}
	s.Guard, err = continuity.Start(ctx, located.DB, func(transaction *kv.Transaction) error {
		binding, actual, err := located.readBinding(ctx, transaction)
		if err != nil {
			return err
		}
		if c.RestoreTag != "" {
			if binding.PendingCopy.RestoreTag != c.RestoreTag {
				return ErrCopyReplaced
			}
			binding.PendingCopy = PendingCopy{}
		}
		if err := binding.CheckLocation(actual); err != nil {
			return err
		}
		if s.originalPrefix, err = readOriginalPrefix(ctx, transaction, binding.KeyPrefix); err != nil {
			return err
		}
		s.resetTime, binding.Location = binding.ResetTime, actual
		return writeBinding(ctx, transaction, binding)
	})
	if err != nil {
		return nil, fmt.Errorf("open --key-prefix %q: %w", keyPrefix, err)
	}
	ctx, s.stopMonitor = context.WithCancel(context.WithoutCancel(ctx))
	go s.runMonitor(ctx)
	return s, nil
}

// runMonitor follows the store's addresses until ctx ends, and blocks the other
// nodes after a rollback.
func (s *NodeStore) runMonitor(ctx context.Context) {
	defer close(s.monitorDone)
	for ctx.Err() == nil && s.Err() == nil {
		select {
		case <-ctx.Done():
		case <-s.Done():
		case <-time.After(addressPollInterval):
			if err := s.recordAddresses(ctx); err != nil {
				slog.Debug("cannot record the store's addresses", "error", err)
			}
		}
	}
	if s.Err() != nil {
		if err := s.blockAfterRollback(); err != nil && !errors.Is(err, errNoUpdate) {
			slog.Warn("cannot mark the store as restored", "error", err)
		}
	}
}

// recordAddresses follows a change of coordinators or log nodes. It goes through
// the guard, which proves that the store is still the same.
func (s *NodeStore) recordAddresses(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, bindingTimeout)
	defer cancel()
	return transact(ctx, s.Guard, func(transaction *kv.Transaction) error {
		binding, actual, err := s.located.readBinding(ctx, transaction)
		if err != nil || slices.Equal(binding.Addresses, actual.Addresses) {
			return err
		}
		binding.Addresses = actual.Addresses
		return writeBinding(ctx, transaction, binding)
	})
}

// blockAfterRollback leaves two stores unchanged: an empty one, which a restore
// is about to fill, and one that got a new identity after this process started.
func (s *NodeStore) blockAfterRollback() error {
	ctx, cancel := context.WithTimeout(context.Background(), bindingTimeout)
	defer cancel()
	return s.located.updateBinding(ctx, func(transaction *kv.Transaction, binding *Binding, _ Location) error {
		_, hasData, err := transaction.Get(ctx, []byte(formatKey))
		if err != nil {
			return err
		}
		if !hasData || binding.BlockReason != "" || binding.ResetTime.After(s.resetTime) {
			return errNoUpdate
		}
		blockNodes(transaction, binding, "a running node found that "+continuity.ErrRolledBack.Error())
		return nil
	})
}

// BlockNodes calls LocatedStore.BlockNodes.
func (s *NodeStore) BlockNodes(ctx context.Context, reason string) error {
	return s.located.BlockNodes(ctx, reason)
}

// WithCancelOnRollback returns a context that also ends once Done is closed.
func (s *NodeStore) WithCancelOnRollback(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-s.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// Close implements kv.DB. After a rollback its error matches ErrRestored.
func (s *NodeStore) Close() error {
	s.stopMonitor()
	<-s.monitorDone
	var rollbackErr error
	if err := s.Err(); err != nil {
		rollbackErr = fmt.Errorf("%w: %w", err, ErrRestored)
	}
	return errors.Join(rollbackErr, s.Guard.Close())
}
