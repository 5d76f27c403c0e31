// client-go's UnsafeDestroyRange shares one request between its goroutines, which
// the race detector reports.
//go:build !race

package clientgo_test

import "testing"

func TestUnsafeDestroyRange(t *testing.T) {
	f := newFixture(t)
	f.requireRangeDeletion(func(start, end []byte) error { return f.client.UnsafeDestroyRange(f.ctx, start, end) })
}
