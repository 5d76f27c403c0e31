// Package dataset holds what the workloads share about their tables: a catalog
// inside the cluster, the initial import, the ledger of transaction outcomes,
// and the building blocks of the checks.
package dataset

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	tikverr "github.com/tikv/client-go/v2/error"

	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	// catalogPrefix lies in TiDB's metadata space, below every table.
	catalogPrefix  = "mkvbridge-load/"
	catalogVersion = 1
	// firstTableID is far above the ids that TiDB assigns, so that a run never touches real tables.
	firstTableID = 1 << 40
	// tablesPerDataset is the number of table ids reserved for one dataset.
	tablesPerDataset = 16
)

// Dataset is a group of tables. A cluster holds one persistent dataset for each
// workload and size, and any number of temporary ones.
type Dataset struct {
	// Name is empty for a temporary dataset.
	Name         string `json:"name"`
	RowCount     int64  `json:"row_count"`
	FirstTableID int64  `json:"first_table_id"`
	IsLoaded     bool   `json:"is_loaded"`
}

// record is the stored form of every catalog value.
type record[T any] struct {
	Version int `json:"version"`
	Value   T   `json:"value"`
}

func decodeRecord[T any](key, encoded []byte) (T, error) {
	var stored record[T]
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return stored.Value, fmt.Errorf("%w: catalog key %q: %w", frontend.ErrPermanent, key, err)
	}
	if stored.Version != catalogVersion {
		return stored.Value, fmt.Errorf("%w: catalog key %q has version %d, this release supports %d",
			frontend.ErrPermanent, key, stored.Version, catalogVersion)
	}
	return stored.Value, nil
}

// getRecord returns the zero value for an absent key.
func getRecord[T any](ctx context.Context, t *frontend.Transaction, key string) (value T, err error) {
	entry, err := t.Get(ctx, []byte(catalogPrefix+key))
	if tikverr.IsErrNotFound(err) {
		return value, nil
	}
	if err != nil {
		return value, err
	}
	return decodeRecord[T]([]byte(catalogPrefix+key), entry.Value)
}

func putRecord[T any](t *frontend.Transaction, key string, value T) error {
	encoded, err := json.Marshal(record[T]{Version: catalogVersion, Value: value})
	if err != nil {
		return err
	}
	return t.Set([]byte(catalogPrefix+key), encoded)
}

// incrementCounter returns the first of count consecutive new numbers, which start at 1.
func incrementCounter(ctx context.Context, t *frontend.Transaction, key string, count int64) (int64, error) {
	last, err := getRecord[int64](ctx, t, key)
	if err != nil {
		return 0, err
	}
	return last + 1, putRecord(t, key, last+count)
}

// Transact runs a set-up transaction until it commits. The body may run again
// after it has committed, so it must tolerate that.
func Transact(ctx context.Context, f *frontend.Frontend, body func(*frontend.Transaction) error) error {
	return frontend.Retry(ctx, func() error {
		_, err := f.Execute(ctx, frontend.Optimistic, body)
		return err
	})
}

func allocateTables(ctx context.Context, t *frontend.Transaction) (int64, error) {
	number, err := incrementCounter(ctx, t, "dataset-count", 1)
	return firstTableID + number*tablesPerDataset, err
}

func (d *Dataset) getCatalogKey() string { return fmt.Sprintf("dataset/%s/%d", d.Name, d.RowCount) }

// Open returns the persistent dataset of that name and row count, registers it
// if it is new, and makes it the name's most recent. A rowCount of zero selects
// the most recent dataset, or defaultRowCount if there is none.
func Open(ctx context.Context, f *frontend.Frontend, name string, rowCount, defaultRowCount int64) (*Dataset, error) {
	return selectDataset(ctx, f, name, rowCount, defaultRowCount, true)
}

// Find is Open without any change to the catalog. An unknown dataset is returned as not loaded.
func Find(ctx context.Context, f *frontend.Frontend, name string, rowCount, defaultRowCount int64) (*Dataset, error) {
	return selectDataset(ctx, f, name, rowCount, defaultRowCount, false)
}

func selectDataset(ctx context.Context, f *frontend.Frontend, name string, rowCount, defaultRowCount int64, willLoad bool) (*Dataset, error) {
	var d *Dataset
	err := Transact(ctx, f, func(t *frontend.Transaction) error {
		latestKey := "latest/" + name
		latestRowCount, err := getRecord[int64](ctx, t, latestKey)
		if err != nil {
			return err
		}
		d = &Dataset{Name: name, RowCount: cmp.Or(rowCount, latestRowCount, defaultRowCount)}
		if willLoad && d.RowCount != latestRowCount {
			if err := putRecord(t, latestKey, d.RowCount); err != nil {
				return err
			}
		}
		stored, err := getRecord[*Dataset](ctx, t, d.getCatalogKey())
		if d = cmp.Or(stored, d); err != nil || stored != nil || !willLoad {
			return err
		}
		if d.FirstTableID, err = allocateTables(ctx, t); err != nil {
			return err
		}
		return putRecord(t, d.getCatalogKey(), d)
	})
	if err != nil {
		return nil, fmt.Errorf("open dataset %s: %w", name, err)
	}
	return d, nil
}

// CreateTemporary returns a dataset with new, empty tables.
func CreateTemporary(ctx context.Context, f *frontend.Frontend, rowCount int64) (*Dataset, error) {
	d := &Dataset{RowCount: rowCount}
	return d, Transact(ctx, f, func(t *frontend.Transaction) (err error) {
		d.FirstTableID, err = allocateTables(ctx, t)
		return err
	})
}

// RequireLoaded returns an error unless the import has completed.
func (d *Dataset) RequireLoaded() error {
	if !d.IsLoaded {
		return fmt.Errorf("dataset %s with --rows %d is not loaded: run --phase load first", d.Name, d.RowCount)
	}
	return nil
}

// GetRange returns the keys of all tables of the dataset.
func (d *Dataset) GetRange() table.KeyRange {
	return table.GetTableRange(d.FirstTableID, tablesPerDataset)
}

// Drop deletes the tables of the dataset.
func (d *Dataset) Drop(ctx context.Context, f *frontend.Frontend) error {
	keys := d.GetRange()
	return frontend.Retry(ctx, func() error {
		_, err := f.Store.DeleteRange(ctx, keys.Start, keys.End, 4)
		return err
	})
}
