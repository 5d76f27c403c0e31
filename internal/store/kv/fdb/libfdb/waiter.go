//go:build fdb

package libfdb

// #include "call.h"
import "C"

import (
	"bufio"
	"encoding/binary"
	"io"
	"os"
	"sync"
)

// Waiter names a function that the completion of an armed Call runs. The
// network thread writes it to a pipe, which one goroutine reads.
type Waiter uint64

var waiters struct {
	mutex     sync.Mutex
	last      Waiter
	functions map[Waiter]func()
	// writer is kept from its finalizer.
	writer *os.File
}

// NewWaiter returns a waiter that the caller must close. wake must not block, and can run late or needlessly.
func NewWaiter(wake func()) Waiter {
	waiters.mutex.Lock()
	defer waiters.mutex.Unlock()
	waiters.last++
	waiters.functions[waiters.last] = wake
	return waiters.last
}

// Close releases the waiter, even if a call is armed with it.
func (w Waiter) Close() {
	waiters.mutex.Lock()
	defer waiters.mutex.Unlock()
	delete(waiters.functions, w)
}

func startWaiters() error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	waiters.functions, waiters.writer = map[Waiter]func(){}, writer
	C.set_wake_descriptor(C.int(writer.Fd())) // Fd makes the descriptor blocking.
	go wakeWaiters(bufio.NewReader(reader))
	return nil
}

func wakeWaiters(pipe io.Reader) {
	for id := make([]byte, 8); ; {
		if _, err := io.ReadFull(pipe, id); err != nil {
			panic("read the completions of FoundationDB's client: " + err.Error())
		}
		waiters.mutex.Lock()
		wake := waiters.functions[Waiter(binary.NativeEndian.Uint64(id))]
		if waiters.mutex.Unlock(); wake != nil {
			wake()
		}
	}
}
