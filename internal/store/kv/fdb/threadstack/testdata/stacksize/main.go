// Command stacksize prints the stack size in bytes of a thread that the Go runtime has started.
package main

/*
#define _GNU_SOURCE
#include <pthread.h>

static size_t getStackBytes(void) {
	pthread_attr_t attributes;
	size_t stackBytes = 0;
	if (pthread_getattr_np(pthread_self(), &attributes) == 0) {
		pthread_attr_getstacksize(&attributes, &stackBytes);
		pthread_attr_destroy(&attributes);
	}
	return stackBytes;
}
*/
import "C"

import (
	"fmt"
	"runtime"

	_ "github.com/parvane/kvbridge/internal/store/kv/fdb/threadstack"
)

// The lock keeps other goroutines off the initial thread.
func init() { runtime.LockOSThread() }

func main() {
	stackBytes := make(chan C.size_t)
	go func() { stackBytes <- C.getStackBytes() }()
	fmt.Println(<-stackBytes)
}
