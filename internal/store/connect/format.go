package connect

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// FormatVersion is the version of the key layout and records that this build
	// writes. An incompatible change to any of them must raise it.
	FormatVersion = 4

	// formatKey, below the key prefix, holds formatMagic and the version in decimal.
	formatKey   = "F"
	formatMagic = "kvbridge format "
)

var (
	// ErrForeignData means that the key prefix holds data that is not this cluster's.
	ErrForeignData = errors.New("the prefix holds foreign data; choose an unused --key-prefix")
	// ErrNestedPrefix means that the key prefix lies inside another cluster's.
	ErrNestedPrefix = errors.New("the prefix lies inside the prefix of another kvbridge cluster")
	// ErrNoCluster means that Config.MustExist is set and the key prefix is unused.
	ErrNoCluster = errors.New("no kvbridge cluster uses the prefix")
	// ErrNewerFormat means that a newer build wrote the data.
	ErrNewerFormat = errors.New("the data has a newer format; use a newer kvbridge")
)

// ensureFormat checks the format marker under prefix, or creates it.
func ensureFormat(ctx context.Context, store kv.DB, prefix []byte, mustExist bool) error {
	// A node must be able to restart while the store throttles other requests.
	options := kv.TransactOptions{Priority: kv.PriorityImmediate, RetryUnknown: true}
	_, err := kv.Transact(ctx, store, options, func(transaction *kv.Transaction) error {
		if err := checkNotNested(ctx, transaction, prefix); err != nil {
			return err
		}
		marker, found, err := transaction.Get(ctx, getFormatKey(prefix))
		if err != nil {
			return err
		}
		if found {
			return checkMarker(marker)
		} else if mustExist {
			return ErrNoCluster
		}
		if err := checkUnused(ctx, transaction, prefix); err != nil {
			return err
		}
		transaction.Set(getFormatKey(prefix), fmt.Append(nil, formatMagic, FormatVersion))
		return nil
	})
	return err
}

func getFormatKey(prefix []byte) []byte {
	return slices.Concat(prefix, []byte(formatKey))
}

// decodeMarker reports false if marker is not a format marker.
func decodeMarker(marker []byte) (version uint64, isValid bool) {
	digits, hasMagic := strings.CutPrefix(string(marker), formatMagic)
	version, err := strconv.ParseUint(digits, 10, 64)
	return version, hasMagic && err == nil && version > 0
}

func checkMarker(marker []byte) error {
	version, isValid := decodeMarker(marker)
	if !isValid {
		return ErrForeignData
	}
	if version > FormatVersion {
		return fmt.Errorf("%w (stored format %d, supported format %d)", ErrNewerFormat, version, FormatVersion)
	}
	return nil
}

// checkNotNested refuses a prefix that extends another cluster's, whose keys would
// interleave with its own. A restore can put a format marker under such a prefix.
func checkNotNested(ctx context.Context, transaction *kv.Transaction, prefix []byte) error {
	for length := range len(prefix) {
		marker, _, err := transaction.Get(ctx, getFormatKey(prefix[:length]))
		if err != nil {
			return err
		}
		if _, isValid := decodeMarker(marker); isValid {
			return fmt.Errorf("%w (%q)", ErrNestedPrefix, prefix[:length])
		}
	}
	return nil
}

// checkUnused refuses a prefix that holds any key.
func checkUnused(ctx context.Context, transaction *kv.Transaction, prefix []byte) error {
	pairs, err := transaction.GetRange(ctx, kv.PrefixRange(prefix), 1)
	if err == nil && len(pairs) > 0 {
		return ErrForeignData
	}
	return err
}
