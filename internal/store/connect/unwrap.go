package connect

import "github.com/parvane/kvbridge/internal/store/kv"

// Unwrap implements kv.Wrapper.
func (db instrumentedDB) Unwrap() kv.DB {
	return db.DB
}
