package election

import (
	"context"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// Renewal is one write of the lease record. A leader makes five a second, so they date the states of a backup.
type Renewal struct {
	// Sequence rises by at most 1 at each write. A restore takes a larger step for a loss of commits.
	Sequence uint64
	// UnixMilli is the leader's clock, or 0 if no member has led.
	UnixMilli int64
}

// FormatTime returns UnixMilli in RFC 3339.
func (r Renewal) FormatTime() string {
	if r.UnixMilli == 0 {
		return "unknown"
	}
	return time.UnixMilli(r.UnixMilli).UTC().Format("2006-01-02T15:04:05.000Z")
}

// GetLeaseKey returns the key of the lease record.
func GetLeaseKey() []byte { return leaseCell.GetKey() }

// DecodeRenewal takes a value of that key.
func DecodeRenewal(encoded []byte) (Renewal, error) {
	current, err := leaseCell.Decode(encoded)
	return Renewal{Sequence: current.Sequence, UnixMilli: current.Physical}, err
}

// ReadRenewal reads the lease record at a fresh version.
func ReadRenewal(ctx context.Context, db kv.DB) (Renewal, error) {
	current, err := leaseCell.Load(ctx, db)
	return Renewal{Sequence: current.Sequence, UnixMilli: current.Physical}, err
}
