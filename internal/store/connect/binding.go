package connect

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// bindingKey, below the key prefix, holds bindingFormat and a Binding in JSON.
	bindingKey    = "Qb"
	bindingFormat = 1
	// adoptedBindingFormat has the same content. Release c28cc45 refuses it.
	adoptedBindingFormat = 2
	// firstBoundFormatVersion is the format from which a node writes bindingKey before any other data.
	firstBoundFormatVersion = 2
	// incompleteReasonPrefix starts the Binding.BlockReason of data that is known to be partial. 955d00c stored such reasons.
	incompleteReasonPrefix = "incomplete copy: "
)

var (
	// ErrRestored means that nodes must not use the data under its present identity.
	ErrRestored = errors.New("the data was restored or copied; it needs a new identity from `kvbridge restore`, `kvbridge promote-standby` or `kvbridge identity reset` (see docs/operators/backup.md)")
	// ErrMoved accompanies ErrRestored if only the store's addresses differ.
	ErrMoved = errors.New("if the store was moved and no other copy of it exists, run `kvbridge identity confirm-move` instead")
)

// Location identifies where data is stored. The store reports it, so a copy of
// the data does not carry it along.
type Location struct {
	// InstanceID is the store's own cluster ID, which a copy of its disks keeps.
	InstanceID string `json:"instance_id"`
	// Addresses are FoundationDB's coordinators or the stand-in's log nodes.
	Addresses []string `json:"addresses"`
	KeyPrefix []byte   `json:"key_prefix"`
}

// Binding is the stored record that ties a cluster's data to one location.
type Binding struct {
	Location
	// ResetTime is when the data last got a new identity; zero if never.
	ResetTime time.Time `json:"reset_time,omitzero"`
	// BlockReason, unless it is empty, is why no node may start before a reset.
	BlockReason string `json:"block_reason,omitempty"`
	// ResetRestoreTag names the unfinished restore that has given the data an identity for its own nodes.
	ResetRestoreTag string `json:"reset_restore_tag,omitempty"`
	// PendingCopy has a key of its own, and also refuses nodes.
	PendingCopy PendingCopy `json:"-"`
}

// IsIncomplete reports whether the data is known to be a part of a cluster's.
func (b Binding) IsIncomplete() bool {
	return strings.HasPrefix(b.BlockReason, incompleteReasonPrefix)
}

// CheckLocation returns nil if nodes may use the data at actual, and otherwise
// an error that matches ErrRestored.
func (b Binding) CheckLocation(actual Location) error {
	switch {
	case b.PendingCopy != PendingCopy{}:
		return fmt.Errorf("%s: %w", b.PendingCopy.Describe(), ErrRestored)
	case b.BlockReason != "":
		return fmt.Errorf("%s: %w", b.BlockReason, ErrRestored)
	case b.InstanceID != actual.InstanceID:
		return fmt.Errorf("the data belongs to store %s, and this is store %s: %w", b.InstanceID, actual.InstanceID, ErrRestored)
	case !bytes.Equal(b.KeyPrefix, actual.KeyPrefix):
		return fmt.Errorf("the data belongs under --key-prefix %q: %w", b.KeyPrefix, ErrRestored)
	case !slices.ContainsFunc(b.Addresses, func(address string) bool { return slices.Contains(actual.Addresses, address) }):
		return fmt.Errorf("the store was at %v and is now at %v: %w; %w", b.Addresses, actual.Addresses, ErrRestored, ErrMoved)
	}
	return nil
}

// readBinding returns the stored binding. Data without one belongs to actual.
func readBinding(ctx context.Context, transaction *kv.Transaction, actual Location) (Binding, error) {
	binding := Binding{Location: actual}
	encoded, found, err := transaction.Get(ctx, []byte(bindingKey))
	if found {
		binding, err = decodeBinding(encoded)
	} else if err == nil {
		binding.BlockReason, err = describeMissingBinding(ctx, transaction)
	}
	if err == nil {
		binding.PendingCopy, err = GetPendingCopy(ctx, transaction)
	}
	return binding, err
}

// describeMissingBinding returns a Binding.BlockReason, unless the data has format 1 or is only a format marker.
func describeMissingBinding(ctx context.Context, transaction *kv.Transaction) (string, error) {
	marker, _, err := transaction.Get(ctx, []byte(formatKey))
	version, _ := decodeMarker(marker)
	if err != nil || version < firstBoundFormatVersion {
		return "", err
	}
	pairs, err := transaction.GetRange(ctx, kv.Range{End: []byte(DataEndKey)}, 2)
	if err != nil || len(pairs) < 2 {
		return "", err
	}
	return fmt.Sprintf("%sdata of format %d lacks the key %q", incompleteReasonPrefix, version, bindingKey), nil
}

func decodeBinding(encoded []byte) (binding Binding, err error) {
	if len(encoded) == 0 || encoded[0] != bindingFormat && encoded[0] != adoptedBindingFormat {
		return binding, fmt.Errorf("%w (key %q has neither format %d nor %d)", ErrNewerFormat, bindingKey, bindingFormat, adoptedBindingFormat)
	}
	if err := json.Unmarshal(encoded[1:], &binding); err != nil {
		return binding, fmt.Errorf("key %q is corrupt: %w", bindingKey, err)
	}
	return binding, nil
}

// writeBinding keeps the stored binding's format.
func writeBinding(ctx context.Context, transaction *kv.Transaction, binding Binding) error {
	format := byte(bindingFormat)
	stored, _, err := transaction.Get(ctx, []byte(bindingKey))
	if err != nil {
		return err
	} else if len(stored) > 0 {
		format = stored[0]
	}
	return setBinding(transaction, format, binding)
}

func setBinding(transaction *kv.Transaction, format byte, binding Binding) error {
	document, err := json.Marshal(binding)
	if err == nil {
		transaction.Set([]byte(bindingKey), append([]byte{format}, document...))
	}
	return err
}
