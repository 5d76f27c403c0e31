//go:build cgo

package storage

/*
#include <malloc.h>

// With cgo, Pebble allocates its block cache and memtables with malloc. glibc
// gives each thread an arena and never moves free memory between arenas, so the
// process grows toward the sum of their peaks; see journal/storage-engine.md.
// The limit must be set before the Go runtime starts its threads.
__attribute__((constructor)) static void limitMallocArenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
