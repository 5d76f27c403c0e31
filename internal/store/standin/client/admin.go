package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// callLeader repeats an idempotent control request until a leader answers it.
func (db *DB) callLeader(ctx context.Context, kind wire.Kind, request, response any) error {
	for {
		view := db.tracker.GetView()
		err := db.tracker.CallLeader(ctx, kind, request, response)
		if err == nil || errors.Is(err, protocol.ErrRefused) {
			return err
		}
		db.waitForRetry(ctx, view)
		if closeError := db.checkOpen(ctx); closeError != nil {
			return fmt.Errorf("no log leader answered (%w): %w", err, closeError)
		}
	}
}

// GetStatus returns the log leader's view of the store.
func (db *DB) GetStatus(ctx context.Context) (protocol.Status, error) {
	var status protocol.Status
	err := db.callLeader(ctx, protocol.KindGetStatus, struct{}{}, &status)
	return status, err
}

// SetStorageExcluded starts or cancels moving all shards off the storage node at
// address. It returns once the setting is durable, not once the shards have moved.
func (db *DB) SetStorageExcluded(ctx context.Context, address string, isExcluded bool) error {
	for {
		var epoch uint64
		if err := db.callLeader(ctx, protocol.KindExcludeStorage, protocol.ExcludeRequest{Address: address, IsExcluded: isExcluded}, &epoch); err != nil {
			return err
		}
		db.waitForRetry(ctx, db.tracker.GetView())
		status, err := db.GetStatus(ctx)
		if err != nil || slices.ContainsFunc(status.StorageNodes, func(node protocol.StorageStatus) bool {
			return node.Address == address && node.IsExcluded == isExcluded
		}) {
			return err
		}
	}
}

// ReplaceLogMember gives the Raft ID of the log node at oldAddress to newAddress,
// and returns the new peer list. It needs both other members but no quorum, and
// can be repeated.
func (db *DB) ReplaceLogMember(ctx context.Context, oldAddress, newAddress string) ([]string, error) {
	view := db.tracker.GetView()
	for ; view.Members[0].Address == ""; view = db.tracker.GetView() {
		if err := db.tracker.Refresh(ctx, view, retryInterval); err != nil {
			return nil, fmt.Errorf("no log node answered: %w", err)
		}
	}
	return db.replaceLogMember(ctx, view.Members, oldAddress, newAddress)
}

// replaceLogMember starts again if a log node reports a replacement that members lacks.
func (db *DB) replaceLogMember(ctx context.Context, members protocol.Members, oldAddress, newAddress string) ([]string, error) {
	oldIndex := slices.Index(listAddresses(members), oldAddress)
	newIndex := slices.Index(listAddresses(members), newAddress)
	switch {
	case oldIndex >= 0 && newIndex < 0:
		members[oldIndex], newIndex = protocol.Member{Address: newAddress, Generation: members[oldIndex].Generation + 1}, oldIndex
	case oldIndex < 0 && newIndex >= 0 && members[newIndex].Generation > 0:
	default:
		return nil, fmt.Errorf("expected %s and not %s among the log members %q", oldAddress, newAddress, listAddresses(members))
	}
	for index, member := range members {
		if index == newIndex {
			continue
		}
		stored, err := db.announceMembers(ctx, member.Address, members)
		switch {
		case err != nil:
			return nil, fmt.Errorf("log member %s: %w", member.Address, err)
		case members.Merge(stored) != stored:
			return nil, fmt.Errorf("log member %s: it has recorded another replacement: %q", member.Address, listAddresses(stored))
		case stored != members:
			return db.replaceLogMember(ctx, stored, oldAddress, newAddress)
		}
	}
	return listAddresses(members), nil
}

func (db *DB) announceMembers(ctx context.Context, address string, members protocol.Members) (stored protocol.Members, err error) {
	endpoint := wire.NewEndpoint(db.config.Dial, address)
	defer endpoint.Close()
	err = protocol.CallJSON(ctx, endpoint, protocol.KindReplaceMember, protocol.ReplaceMemberRequest{Members: members}, &stored)
	return stored, err
}

func listAddresses(members protocol.Members) (addresses []string) {
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}
