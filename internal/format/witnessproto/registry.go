// Package witnessproto defines what adapters and lock witnesses share: the registry in
// the store, the messages and the gRPC service. See journal/lock-witnesses.md.
package witnessproto

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// MinMemberCount and MaxMemberCount bound the sizes of a placement cluster that has witnesses.
	MinMemberCount, MaxMemberCount = 3, 64

	// registryKey holds registryFormat and the Registry as JSON.
	registryKey    = "Pwitnesses"
	registryFormat = 1
)

// Registry names the one process of each placement member that is its witness.
type Registry struct {
	ClusterID uint64 `json:"cluster_id"`
	// Members is in name order. The names never change.
	Members []Member `json:"members"`
}

// Member is the latest start of one witness.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// BootID is unique among the starts of all members, or 0 before this one's first.
	BootID uint64 `json:"boot_id"`
}

// GetQuorum returns how many witnesses must acknowledge an entry.
func (r *Registry) GetQuorum() int {
	return len(r.Members)/2 + 1
}

// Transact runs an idempotent transaction at a priority that a throttling store still serves.
func Transact(ctx context.Context, db kv.DB, run func(*kv.Transaction) error) error {
	_, err := kv.Transact(ctx, db, kv.TransactOptions{Priority: kv.PriorityImmediate, RetryUnknown: true}, run)
	return err
}

// LoadRegistry returns the registry at a fresh version. It is empty if no witness has started.
func LoadRegistry(ctx context.Context, db kv.DB) (registry Registry, err error) {
	err = Transact(ctx, db, func(transaction *kv.Transaction) error {
		registry, err = GetRegistry(ctx, transaction)
		return err
	})
	return registry, err
}

// GetRegistry is LoadRegistry inside a transaction.
func GetRegistry(ctx context.Context, transaction *kv.Transaction) (registry Registry, err error) {
	value, isFound, err := transaction.Get(ctx, []byte(registryKey))
	if err != nil || !isFound {
		return registry, err
	}
	if len(value) == 0 || value[0] != registryFormat {
		return registry, fmt.Errorf("witness registry has format %.1X, expected %02X", value, registryFormat)
	}
	if err := json.Unmarshal(value[1:], &registry); err != nil {
		return Registry{}, fmt.Errorf("decode the witness registry: %w", err)
	}
	if count := len(registry.Members); count < MinMemberCount || count > MaxMemberCount {
		return Registry{}, fmt.Errorf("witness registry has %d members, expected %d to %d", count, MinMemberCount, MaxMemberCount)
	}
	return registry, nil
}

// SetRegistry replaces the registry.
func SetRegistry(transaction *kv.Transaction, registry Registry) error {
	document, err := json.Marshal(registry)
	transaction.Set([]byte(registryKey), append([]byte{registryFormat}, document...))
	return err
}

// ClearRegistry removes the registry.
func ClearRegistry(transaction *kv.Transaction) {
	transaction.Clear([]byte(registryKey))
}
