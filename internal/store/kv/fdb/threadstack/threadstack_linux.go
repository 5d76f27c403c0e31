//go:build fdb

// Package threadstack limits the stacks of the importing process's threads.
package threadstack

/*
#define _GNU_SOURCE
#include <pthread.h>

// Calls into the client library make the Go runtime start threads, and glibc
// would map 8 MiB of stack for each; see journal/bugs/memory-cap-on-foundationdb.md.
// The size must be set before the runtime starts its threads.
__attribute__((constructor)) static void limitThreadStacks(void) {
	pthread_attr_t attributes;
	if (pthread_getattr_default_np(&attributes) == 0) {
		pthread_attr_setstacksize(&attributes, 1 << 20);
		pthread_setattr_default_np(&attributes);
		pthread_attr_destroy(&attributes);
	}
}
*/
import "C"
