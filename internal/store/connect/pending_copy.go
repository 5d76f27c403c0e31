package connect

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb"
)

const (
	// DataEndKey, below the key prefix, follows every key that a copy of a cluster needs.
	DataEndKey = "\xfe"
	// pendingCopyKey, below the key prefix, holds pendingCopyFormat and a PendingCopy in JSON.
	// It lies after DataEndKey, because fdbrestore requires its range to be empty.
	pendingCopyKey    = DataEndKey + "copy"
	pendingCopyFormat = 1

	// FormatKey and PendingCopyKey, below the key prefix, tell the reader of a backup whether it holds a whole cluster.
	FormatKey      = formatKey
	PendingCopyKey = pendingCopyKey
)

// ErrCopyReplaced means that the stored PendingCopy is not the expected one.
var ErrCopyReplaced = errors.New("another reset or a restore has replaced this one; check the result with `kvbridge identity show`")

// PendingCopy names the one run of fdbrestore or fdbdr that writes the data under a key prefix. It is stored
// with that data, and refuses nodes, until the data gets a new identity. The zero value means none.
type PendingCopy struct {
	// KeyPrefix, in Go syntax, differs from the actual one if the record itself was copied.
	KeyPrefix string `json:"key_prefix"`
	// RestoreTag is used by no other run of fdbrestore, and RestoreSource describes what that run reads.
	RestoreTag    string `json:"restore_tag,omitempty"`
	RestoreSource string `json:"restore_source,omitempty"`
	// ReplicationID and ReplicationRun, in hexadecimal, identify a run of fdbdr that had completed its copy.
	ReplicationID  string `json:"replication_id,omitempty"`
	ReplicationRun string `json:"replication_run,omitempty"`
}

// Describe names the command that has to be run again.
func (p PendingCopy) Describe() string {
	if p.RestoreTag == "" {
		return "`kvbridge promote-standby` has not finished"
	}
	return fmt.Sprintf("`kvbridge restore` of %s, with the fdbrestore tag %s, has not finished", p.RestoreSource, p.RestoreTag)
}

func (p PendingCopy) encode() []byte {
	document, _ := json.Marshal(p) // A struct of strings always encodes.
	return append([]byte{pendingCopyFormat}, document...)
}

func decodePendingCopy(encoded []byte) (pending PendingCopy, err error) {
	if len(encoded) == 0 {
		return pending, nil
	} else if encoded[0] != pendingCopyFormat {
		return pending, fmt.Errorf("%w (key %q does not have format %d)", ErrNewerFormat, pendingCopyKey, pendingCopyFormat)
	}
	if err := json.Unmarshal(encoded[1:], &pending); err != nil {
		return pending, fmt.Errorf("key %q is corrupt: %w", pendingCopyKey, err)
	}
	return pending, nil
}

// GetPendingCopy reads the record in a transaction of a view that this package opened.
func GetPendingCopy(ctx context.Context, transaction *kv.Transaction) (PendingCopy, error) {
	encoded, _, err := transaction.Get(ctx, []byte(pendingCopyKey))
	if err != nil {
		return PendingCopy{}, err
	}
	return decodePendingCopy(encoded)
}

// CheckNoPendingCopy fails if the data in db, a view that this package opened, is that of an unfinished restore or promotion.
func CheckNoPendingCopy(ctx context.Context, db kv.DB) error {
	return transact(ctx, db, func(transaction *kv.Transaction) error {
		pending, err := GetPendingCopy(ctx, transaction)
		if err == nil && pending != (PendingCopy{}) {
			return fmt.Errorf("%s, so nodes refuse the data; run that command again", pending.Describe())
		}
		return err
	})
}

// CopyBackEnd is a BackEnd that fdbrestore and fdbdr lock while they write to it.
type CopyBackEnd interface {
	BackEnd
	RunLockAware(context.Context, func(fdb.LockAwareTransaction) error) error
}

// CopyTarget is a key prefix of a store that may be locked, and that need not hold a cluster.
type CopyTarget struct {
	BackEnd   CopyBackEnd
	KeyPrefix string
}

// OpenCopyTarget connects to FoundationDB. The caller closes CopyTarget.BackEnd.
func (c Config) OpenCopyTarget(ctx context.Context) (CopyTarget, error) {
	if c.FDBClusterFile == "" {
		return CopyTarget{}, errors.New("--fdb-cluster-file is required")
	}
	c.acceptsLockedStore = true
	return openWith(ctx, c, transport.Security{}, func(backEnd BackEnd) (CopyTarget, error) {
		return CopyTarget{BackEnd: backEnd.(CopyBackEnd), KeyPrefix: c.KeyPrefix}, nil
	})
}

// RunLockAware calls run with the stored record, in a transaction that ignores the store's lock.
func (t CopyTarget) RunLockAware(ctx context.Context, run func(fdb.LockAwareTransaction, PendingCopy) error) error {
	return t.BackEnd.RunLockAware(ctx, func(transaction fdb.LockAwareTransaction) error {
		encoded, err := transaction.Get(t.KeyPrefix + pendingCopyKey)
		if err != nil {
			return err
		}
		stored, err := decodePendingCopy(encoded)
		if err != nil {
			return err
		} else if stored != (PendingCopy{}) && stored != t.AddKeyPrefix(stored) {
			return fmt.Errorf("--key-prefix %q holds a copy of the prefix %s, where %s", t.KeyPrefix, stored.KeyPrefix, stored.Describe())
		}
		return run(transaction, stored)
	})
}

// AddKeyPrefix returns pending as a record for t.
func (t CopyTarget) AddKeyPrefix(pending PendingCopy) PendingCopy {
	pending.KeyPrefix = fmt.Sprintf("%q", t.KeyPrefix)
	return pending
}

// MarkCluster stores pending with the cluster's data under the prefix. It fails if this build cannot open that data.
func (t CopyTarget) MarkCluster(transaction fdb.LockAwareTransaction, pending PendingCopy) error {
	marker, err := transaction.Get(string(getFormatKey([]byte(t.KeyPrefix))))
	if err != nil {
		return err
	} else if marker == nil {
		return fmt.Errorf("--key-prefix %q: %w", t.KeyPrefix, ErrNoCluster)
	}
	transaction.Set(t.KeyPrefix+pendingCopyKey, pending.encode())
	return checkMarker(marker)
}

// ReplaceCopy deletes previous and the data that it names, and stores next unless that is zero.
// If previous is zero, the prefix must be unused. It fails while the store is locked.
func (t CopyTarget) ReplaceCopy(ctx context.Context, previous, next PendingCopy) error {
	prefix, key := []byte(t.KeyPrefix), []byte(t.KeyPrefix+pendingCopyKey)
	return transact(ctx, t.BackEnd, func(transaction *kv.Transaction) error {
		encoded, _, err := transaction.Get(ctx, key)
		if err != nil {
			return err
		}
		switch stored, err := decodePendingCopy(encoded); {
		case err != nil || stored == next:
			return err // An earlier attempt with an unknown result may have been applied.
		case stored != previous:
			return ErrCopyReplaced
		case stored != PendingCopy{}:
			transaction.ClearRange(kv.PrefixRange(prefix))
		default:
			if err := errors.Join(checkNotNested(ctx, transaction, prefix), checkUnused(ctx, transaction, prefix)); err != nil {
				return err
			}
		}
		if next != (PendingCopy{}) {
			transaction.Set(key, next.encode())
		}
		return nil
	})
}

// CheckFormatMarker fails if this build cannot open data whose FormatKey has the value marker.
func CheckFormatMarker(marker []byte) error { return checkMarker(marker) }

// ReplaceData deletes every key under the prefix and stores next, in a transaction that check can refuse.
func (s *LocatedStore) ReplaceData(ctx context.Context, next PendingCopy, check func(*kv.Transaction) error) error {
	return transact(ctx, s, func(transaction *kv.Transaction) error {
		if stored, err := GetPendingCopy(ctx, transaction); err != nil || stored == next {
			return err // An earlier attempt with an unknown result may have been applied.
		} else if stored != (PendingCopy{}) {
			return ErrCopyReplaced
		}
		if err := check(transaction); err != nil {
			return err
		}
		transaction.ClearRange(kv.PrefixRange(nil))
		transaction.Set([]byte(pendingCopyKey), next.encode())
		return nil
	})
}
