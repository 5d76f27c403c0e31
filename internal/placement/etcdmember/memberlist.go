package etcdmember

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const memberListCell = record.Cell[memberList]("members")

var (
	errSuperseded        = errors.New("another process has started with this member's name")
	errGenerationChanged = errors.New("etcd cluster was seeded again")
	errNotSeed           = errors.New("member must not seed the etcd cluster")
)

// logPosition orders copies of etcd's log. The zero value means no copy.
type logPosition struct {
	Generation uint64 `json:"generation"`
	Term       uint64 `json:"term"`
	Index      uint64 `json:"index"`
}

func (p logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(p.Generation, other.Generation), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// memberList is the store's record of the placement members.
type memberList struct {
	// Generation counts how often the etcd cluster was seeded.
	Generation uint64                 `json:"generation"`
	Entries    map[string]memberEntry `json:"entries"`
}

// memberEntry describes one member. It is zero until the member first starts.
type memberEntry struct {
	ClientURL string `json:"client_url"`
	PeerURL   string `json:"peer_url"`
	// OutdatedPeerAddress is Config.OutdatedPeerAddress.
	OutdatedPeerAddress string `json:"outdated_peer_address,omitempty"`
	// Incarnation identifies the last process that started with this name.
	Incarnation uint64 `json:"incarnation"`
	// IsRunning is set before the member starts etcd and cleared after etcd has
	// stopped, so a crashed member counts as running until it returns.
	IsRunning bool `json:"is_running"`
	// IsSoleSeed is set while the member is the seed of a generation that no other has joined. Such
	// a generation has acknowledged no write, so Position stays valid.
	IsSoleSeed bool `json:"is_sole_seed,omitempty"`
	// Position is that of the member's disk while IsRunning is false.
	Position logPosition `json:"position"`
	// IsCorrupt means that Position is zero because the member's replica is unusable.
	IsCorrupt bool `json:"is_corrupt,omitempty"`
	// Keys is disk.getRequiredChecksum as of Position.
	Keys keyChecksum `json:"keys,omitzero"`
	// History is disk.getHistoryChecksum as of Position.
	History historyChecksum `json:"history,omitzero"`
	// AppliedIndex is disk.getAppliedIndex as of Position.
	AppliedIndex uint64 `json:"applied_index,omitempty"`
}

func (r *memberList) listNames() []string {
	return slices.Sorted(maps.Keys(r.Entries))
}

// canSeed reports whether no member runs etcd and none has a newer log than name.
func (r *memberList) canSeed(name string) bool {
	for _, entry := range r.Entries {
		if entry.IsRunning || entry.Position.compare(r.Entries[name].Position) > 0 {
			return false
		}
	}
	return !r.hasTooFewReplicas()
}

// findSoleSeed returns the name of the member with IsSoleSeed, or "".
func (r *memberList) findSoleSeed() string {
	for name, entry := range r.Entries {
		if entry.IsSoleSeed {
			return name
		}
	}
	return ""
}

// cloneWithoutSoleSeed returns a copy in which the member with IsSoleSeed counts as stopped.
func (r *memberList) cloneWithoutSoleSeed() *memberList {
	clone := &memberList{Generation: r.Generation, Entries: maps.Clone(r.Entries)}
	if name := r.findSoleSeed(); name != "" {
		entry := r.Entries[name]
		entry.IsRunning, entry.IsSoleSeed = false, false
		clone.Entries[name] = entry
	}
	return clone
}

// hasTooFewReplicas reports whether no member runs etcd, and corruption leaves a
// majority without a replica. Only an operator may then accept a loss of writes.
func (r *memberList) hasTooFewReplicas() bool {
	hasCorruption, missingCount := false, 0
	for _, entry := range r.Entries {
		if entry.IsRunning {
			return false
		}
		hasCorruption = hasCorruption || entry.IsCorrupt
		if entry.Incarnation != 0 && entry.Position == (logPosition{}) {
			missingCount++
		}
	}
	return hasCorruption && 2*missingCount > len(r.Entries)
}

// isContradictedByMajority reports whether most members agree on another checksum than
// name's for the same generation and revision. It detects damage to keys that no manifest covers.
func (r *memberList) isContradictedByMajority(name string) bool {
	own, countBySum := r.Entries[name], map[uint64]int{}
	for _, entry := range r.Entries {
		if entry.Position.Generation == own.Position.Generation && entry.Keys.Revision == own.Keys.Revision && entry.Keys.Sum != own.Keys.Sum {
			if countBySum[entry.Keys.Sum]++; 2*countBySum[entry.Keys.Sum] > len(r.Entries) {
				return true
			}
		}
	}
	return false
}

func (r *memberList) hasStoppedMember() bool {
	for _, entry := range r.Entries {
		if !entry.IsRunning {
			return true
		}
	}
	return false
}

// register records this process as the member's current incarnation.
func (m *Member) register(ctx context.Context, position logPosition) error {
	names := slices.Sorted(slices.Values(m.config.MemberNames))
	current, err := memberListCell.Update(ctx, m.config.DB, func(r *memberList) error {
		if r.Entries == nil {
			r.Entries = make(map[string]memberEntry)
			for _, name := range names {
				r.Entries[name] = memberEntry{}
			}
		}
		if !slices.Equal(r.listNames(), names) {
			return fmt.Errorf("initial cluster names the members %v, but the store records %v", names, r.listNames())
		}
		r.Entries[m.config.Name] = memberEntry{
			ClientURL: m.config.ClientURL, PeerURL: m.config.PeerURL, OutdatedPeerAddress: m.config.OutdatedPeerAddress,
			Incarnation: m.incarnation, Position: position, IsCorrupt: m.disk.corruption != nil, Keys: m.disk.getRequiredChecksum(),
			History: m.disk.getHistoryChecksum(), AppliedIndex: m.disk.getAppliedIndex(),
		}
		return nil
	})
	if err == nil {
		m.memberList.Store(&current)
	}
	return err
}

// updateEntry changes this member's entry in one transaction.
func (m *Member) updateEntry(ctx context.Context, modify func(*memberList, *memberEntry) error) (memberList, error) {
	return memberListCell.Update(ctx, m.config.DB, func(r *memberList) error {
		entry := r.Entries[m.config.Name]
		if entry.Incarnation != m.incarnation {
			return errSuperseded
		}
		if err := modify(r, &entry); err != nil {
			return err
		}
		r.Entries[m.config.Name] = entry
		return nil
	})
}

// markStopped publishes the position of the disk. etcd must not be running.
func (m *Member) markStopped(ctx context.Context, position logPosition) error {
	_, err := m.updateEntry(ctx, func(_ *memberList, entry *memberEntry) error {
		entry.IsRunning, entry.Position, entry.IsCorrupt = false, position, m.disk.corruption != nil
		entry.Keys, entry.History, entry.IsSoleSeed = m.disk.getRequiredChecksum(), m.disk.getHistoryChecksum(), false
		entry.AppliedIndex = m.disk.getAppliedIndex()
		return nil
	})
	return err
}

// markSeeding starts the generation after previousGeneration with this member as its
// seed. It replaces a seed that no member has joined.
func (m *Member) markSeeding(ctx context.Context, previousGeneration uint64) (generation uint64, err error) {
	current, err := m.updateEntry(ctx, func(r *memberList, entry *memberEntry) error {
		if entry.IsRunning {
			return nil // An earlier attempt with an unknown result was applied.
		}
		if *r = *r.cloneWithoutSoleSeed(); r.Generation != previousGeneration || !r.canSeed(m.config.Name) {
			return errNotSeed
		}
		r.Generation++
		entry.IsRunning, entry.IsSoleSeed = true, true
		return nil
	})
	return current.Generation, err
}

// markJoining records that this member starts etcd in the given generation.
func (m *Member) markJoining(ctx context.Context, generation uint64) error {
	_, err := m.updateEntry(ctx, func(r *memberList, entry *memberEntry) error {
		if r.Generation != generation {
			return errGenerationChanged
		}
		for name, other := range r.Entries {
			other.IsSoleSeed = false
			r.Entries[name] = other
		}
		entry.IsRunning = true
		return nil
	})
	return err
}

// loadMemberList reads the member list and updates the copy that ListPeers uses.
func (m *Member) loadMemberList(ctx context.Context) (*memberList, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	current, err := memberListCell.Load(ctx, m.config.DB)
	if err != nil {
		return nil, err
	}
	m.memberList.Store(&current)
	if current.Entries[m.config.Name].Incarnation != m.incarnation {
		return nil, errSuperseded
	}
	return &current, nil
}

// Peer is a placement member and its addresses.
type Peer struct {
	Name, ClientURL, PeerURL string
	// OutdatedPeerAddress is Config.OutdatedPeerAddress as of the member's last start.
	OutdatedPeerAddress string
}

// TrimScheme returns the HOST:PORT of a member's URL.
func TrimScheme(url string) string {
	_, address, _ := strings.Cut(url, "://")
	return address
}

// ListPeers returns the members that have ever started, this one included, in
// name order.
func (m *Member) ListPeers(ctx context.Context) []Peer {
	peers := m.memberList.Load().listPeers()
	if len(peers) < len(m.config.MemberNames) {
		// Clients keep the list for a minute, so an incomplete one must be current.
		if current, err := m.loadMemberList(ctx); err == nil {
			return current.listPeers()
		}
	}
	return peers
}

// ReadPeers returns the members that have ever started on db, in name order.
func ReadPeers(ctx context.Context, db kv.DB) ([]Peer, error) {
	current, err := memberListCell.Load(ctx, db)
	return current.listPeers(), err
}

// ClearMembership removes all members, so that the next ones seed an empty etcd.
func ClearMembership(transaction *kv.Transaction) {
	memberListCell.Clear(transaction)
}

func (r *memberList) listPeers() []Peer {
	var peers []Peer
	for _, name := range r.listNames() {
		if entry := r.Entries[name]; entry.Incarnation != 0 {
			peers = append(peers, Peer{Name: name, ClientURL: entry.ClientURL, PeerURL: entry.PeerURL, OutdatedPeerAddress: entry.OutdatedPeerAddress})
		}
	}
	return peers
}
