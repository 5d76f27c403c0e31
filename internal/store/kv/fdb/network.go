//go:build fdb

package fdb

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"sync"

	binding "github.com/apple/foundationdb/bindings/go/src/fdb"
)

// apiVersion is served by the client libraries of FoundationDB 7.3 and later.
const apiVersion = 730

// network is the client library's state, of which a process has one.
var network struct {
	// mutex also protects the binding's unsynchronized cache of handles.
	mutex       sync.Mutex
	threadCount int
	err         error
}

// openDatabases returns one handle for each network thread. The library assigns
// handles to threads in turn.
func openDatabases(connectionString string, threadCount int) ([]binding.Database, error) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if network.threadCount == 0 {
		network.threadCount, network.err = threadCount, configureNetwork(threadCount)
	}
	if network.err != nil {
		return nil, fmt.Errorf("initialize the FoundationDB client library (7.3 or later is required): %w", network.err)
	}
	var databases []binding.Database
	for range network.threadCount {
		database, err := binding.OpenWithConnectionString(connectionString)
		if err != nil {
			for _, opened := range databases {
				opened.Close()
			}
			return nil, err
		}
		databases = append(databases, database)
	}
	return databases, nil
}

func configureNetwork(threadCount int) error {
	if err := binding.APIVersion(apiVersion); err != nil {
		return err
	}
	options := binding.Options()
	// Without these, requests to a cluster of another version wait for ever and
	// cannot be canceled.
	if err := errors.Join(options.SetFailIncompatibleClient(), options.SetDisableClientBypass()); err != nil {
		return err
	}
	if threadCount == 1 {
		return nil
	}
	// Each thread runs its own copy of the library.
	libraryPath, err := findLibraryPath()
	if err != nil {
		return err
	}
	return errors.Join(options.SetExternalClientLibrary(libraryPath), options.SetClientThreadsPerVersion(int64(threadCount)))
}

var libraryPathPattern = regexp.MustCompile(`(?m)/.*/libfdb_c[^/\n]*$`)

// findLibraryPath returns the file that the dynamic linker loaded as libfdb_c.
func findLibraryPath() (string, error) {
	mappings, err := os.ReadFile("/proc/self/maps")
	if path := libraryPathPattern.Find(mappings); path != nil {
		return string(path), nil
	}
	return "", errors.Join(errors.New("libfdb_c is not in /proc/self/maps, which more than one client thread requires"), err)
}

// trackClusterFile lets the library rewrite the cluster file when the
// coordinators change, which handles opened from a connection string do not do.
// The binding keeps one such handle for each path until the process ends.
func trackClusterFile(path string) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if _, err := binding.OpenDatabase(path); err != nil {
		slog.Warn("the FoundationDB cluster file will not follow a change of coordinators", "path", path, "error", err)
	}
}

// getErrorCode returns 0 if err is not a FoundationDB error.
func getErrorCode(err error) int {
	var libraryError binding.Error
	errors.As(err, &libraryError)
	return libraryError.Code
}
