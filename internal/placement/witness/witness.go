// Package witness keeps adapters' commit log entries on a placement member's disk until
// the store has them, so that a lock can be answered after one round trip and one sync.
// See journal/lock-witnesses.md.
package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const collectionInterval = 2 * time.Second

// Config configures a Witness.
type Config struct {
	DB        kv.DB
	ClusterID uint64
	// Name is one of MemberNames, which are the same at every start of every member.
	Name        string
	MemberNames []string
	// Address is the HOST:PORT at which adapters reach the service.
	Address string
	// File is closed by the witness, also if Start fails.
	File File
}

// Witness implements witnessproto.Server.
type Witness struct {
	config Config
	bootID uint64
	table  *table

	stopCollection context.CancelFunc
	collectionDone chan struct{}
}

// Start loads the file and registers a new boot in the store. ctx bounds only the start.
func Start(ctx context.Context, config Config) (_ *Witness, err error) {
	w := &Witness{config: config, collectionDone: make(chan struct{})}
	if w.table, err = loadTable(config.File, config.ClusterID); err != nil {
		return nil, errors.Join(fmt.Errorf("load %s: %w", fileName, err), config.File.Close())
	}
	if err := witnessproto.Transact(ctx, config.DB, func(transaction *kv.Transaction) error { return w.register(ctx, transaction) }); err != nil {
		return nil, errors.Join(fmt.Errorf("register the witness: %w", err), config.File.Close())
	}
	ctx, w.stopCollection = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer close(w.collectionDone)
		for clock.Sleep(ctx, collectionInterval) == nil {
			_ = w.collectRecovered(ctx) // The next round repeats it.
		}
	}()
	return w, nil
}

// Close follows the stop of the gRPC server.
func (w *Witness) Close() error {
	w.stopCollection()
	<-w.collectionDone
	return w.config.File.Close()
}

func (w *Witness) register(ctx context.Context, transaction *kv.Transaction) error {
	registry, err := witnessproto.GetRegistry(ctx, transaction)
	if err != nil {
		return err
	}
	if registry.ClusterID != w.config.ClusterID {
		registry = witnessproto.Registry{ClusterID: w.config.ClusterID}
		for _, name := range slices.Sorted(slices.Values(w.config.MemberNames)) {
			registry.Members = append(registry.Members, witnessproto.Member{Name: name})
		}
	}
	index := slices.IndexFunc(registry.Members, func(member witnessproto.Member) bool { return member.Name == w.config.Name })
	if index < 0 {
		return fmt.Errorf("member %q is not one of %v", w.config.Name, registry.Members)
	}
	w.bootID = slices.MaxFunc(registry.Members, func(a, b witnessproto.Member) int { return cmp.Compare(a.BootID, b.BootID) }).BootID + 1
	registry.Members[index] = witnessproto.Member{Name: w.config.Name, Address: w.config.Address, BootID: w.bootID}
	return witnessproto.SetRegistry(transaction, registry)
}

// readWitnessedHeaders returns the headers of the logs that need witnesses, by incarnation.
func readWitnessedHeaders(ctx context.Context, transaction *kv.Transaction) (map[uint64]commitlog.Header, error) {
	pairs, err := transaction.GetRange(ctx, commitlog.HeaderRange(), 0)
	headers := map[uint64]commitlog.Header{}
	for _, pair := range pairs {
		if header, err := commitlog.DecodeHeader(pair); err != nil {
			return nil, err
		} else if header.NeedsWitnesses {
			headers[header.Incarnation] = header
		}
	}
	return headers, err
}

// collectRecovered removes the revoked incarnations whose logs no longer need witnesses.
func (w *Witness) collectRecovered(ctx context.Context) error {
	// The list precedes the read, so each of its incarnations has registered by the read's version.
	states := w.table.listStates()
	if len(states) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, collectionInterval)
	defer cancel()
	return witnessproto.Transact(ctx, w.config.DB, func(transaction *kv.Transaction) error {
		holdsFence, err := topology.ReadFenceHolders(ctx, transaction)
		if err != nil {
			return err
		}
		headers, err := readWitnessedHeaders(ctx, transaction)
		if err != nil {
			return err
		}
		for _, state := range states {
			if !holdsFence[state.Incarnation] && !headers[state.Incarnation].NeedsWitnesses {
				w.table.remove(state)
			}
		}
		return nil
	})
}

// DetachStore makes restored data recover from the store alone. The witnesses that it names
// belong to the original cluster, and hold entries from after the backup.
func DetachStore(ctx context.Context, transaction *kv.Transaction) error {
	headers, err := readWitnessedHeaders(ctx, transaction)
	for _, header := range headers {
		header.NeedsWitnesses = false
		mutation := header.Encode()
		transaction.Set(mutation.Key, mutation.Value)
	}
	witnessproto.ClearRegistry(transaction)
	return err
}
