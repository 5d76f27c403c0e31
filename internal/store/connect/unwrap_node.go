package connect

import "github.com/parvane/kvbridge/internal/store/kv"

// Unwrap implements kv.Wrapper.
func (s *LocatedStore) Unwrap() kv.DB {
	return s.DB
}

// Unwrap implements kv.Wrapper.
func (s *NodeStore) Unwrap() kv.DB {
	return s.located
}
