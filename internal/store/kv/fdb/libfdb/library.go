//go:build fdb

// Package libfdb calls FoundationDB's C library. Unlike the official Go binding, it starts any
// number of requests in one cgo call, and a completion enters Go only if a Waiter is armed.
// See journal/asynchronous-store-calls.md.
//
// Its exported declarations use no C type, so that its users type-check without the library's header.
package libfdb

// #cgo LDFLAGS: -lfdb_c
// #include <stdlib.h>
// #include "call.h"
import "C"

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"unsafe"
)

// Error is one of FoundationDB's error codes.
type Error int

func (e Error) Error() string {
	return fmt.Sprintf("FoundationDB error code %d (%s)", int(e), C.GoString(C.fdb_get_error(C.fdb_error_t(e))))
}

func convertCode(code C.fdb_error_t) error {
	if code == 0 {
		return nil
	}
	return Error(code)
}

func getPointer(data []byte) *C.uint8_t {
	return (*C.uint8_t)(unsafe.SliceData(data))
}

func encodeInteger(value int64) []byte {
	return binary.LittleEndian.AppendUint64(nil, uint64(value))
}

// StartNetwork initializes the library, once in a process. With a threadCount above 1,
// each thread runs its own copy of the library at libraryPath.
func StartNetwork(threadCount int, libraryPath string) error {
	if err := convertCode(C.select_api_version()); err != nil {
		return err
	}
	setOption := func(option C.FDBNetworkOption, value []byte) error {
		return convertCode(C.fdb_network_set_option(option, getPointer(value), C.int(len(value))))
	}
	err := errors.Join(
		// Without these two, requests to a cluster of another version wait for ever.
		setOption(C.FDB_NET_OPTION_FAIL_INCOMPATIBLE_CLIENT, nil), setOption(C.FDB_NET_OPTION_DISABLE_CLIENT_BYPASS, nil),
		// Otherwise each result also wakes the main network thread. complete_future can run on any thread.
		setOption(C.FDB_NET_OPTION_CALLBACKS_ON_EXTERNAL_THREADS, nil))
	if err == nil && threadCount > 1 {
		err = errors.Join(setOption(C.FDB_NET_OPTION_EXTERNAL_CLIENT_LIBRARY, []byte(libraryPath)),
			setOption(C.FDB_NET_OPTION_CLIENT_THREADS_PER_VERSION, encodeInteger(int64(threadCount))))
	}
	if err == nil {
		err = convertCode(C.fdb_setup_network())
	}
	if err != nil {
		return err
	}
	go func() {
		slog.Error("FoundationDB's network thread has ended", "error", convertCode(C.fdb_run_network()))
	}()
	return startWaiters()
}

// Database is the connection of one network thread. The library assigns them to its threads in turn.
type Database struct{ pointer unsafe.Pointer }

// OpenDatabase does not wait for the cluster.
func OpenDatabase(connectionString string) (Database, error) {
	argument := C.CString(connectionString)
	defer C.free(unsafe.Pointer(argument))
	var pointer *C.FDBDatabase
	err := convertCode(C.fdb_create_database_from_connection_string(argument, &pointer))
	return Database{unsafe.Pointer(pointer)}, err
}

// OpenClusterFile is OpenDatabase for a connection that rewrites its file when the coordinators change.
func OpenClusterFile(path string) (Database, error) {
	argument := C.CString(path)
	defer C.free(unsafe.Pointer(argument))
	var pointer *C.FDBDatabase
	err := convertCode(C.fdb_create_database(argument, &pointer))
	return Database{unsafe.Pointer(pointer)}, err
}

// Destroy must be the last call on d. Its transactions stay valid.
func (d Database) Destroy() {
	C.fdb_database_destroy((*C.FDBDatabase)(d.pointer))
}

// Transaction can take reads from several goroutines at once.
type Transaction struct{ pointer unsafe.Pointer }

// CreateTransaction returns a transaction that the caller must destroy.
func (d Database) CreateTransaction() (Transaction, error) {
	var pointer *C.FDBTransaction
	err := convertCode(C.fdb_database_create_transaction((*C.FDBDatabase)(d.pointer), &pointer))
	return Transaction{unsafe.Pointer(pointer)}, err
}

// Destroy follows Call.Destroy of the transaction's calls.
func (t Transaction) Destroy() {
	C.fdb_transaction_destroy((*C.FDBTransaction)(t.pointer))
}
