//go:build fdb

package fdb

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"sync"

	"github.com/parvane/kvbridge/internal/store/kv/fdb/libfdb"
)

// network is the client library's state, of which a process has one.
var network struct {
	mutex       sync.Mutex
	threadCount int
	err         error
	// trackedFiles holds the arguments of trackClusterFile.
	trackedFiles []string
}

// openDatabases returns one handle for each network thread. The library assigns
// handles to threads in turn.
func openDatabases(connectionString string, threadCount int) ([]libfdb.Database, error) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if network.threadCount == 0 {
		network.threadCount, network.err = threadCount, startNetwork(threadCount)
	}
	if network.err != nil {
		return nil, fmt.Errorf("initialize the FoundationDB client library (7.3 or later is required): %w", network.err)
	}
	var databases []libfdb.Database
	for range network.threadCount {
		database, err := libfdb.OpenDatabase(connectionString)
		if err != nil {
			for _, opened := range databases {
				opened.Destroy()
			}
			return nil, err
		}
		databases = append(databases, database)
	}
	return databases, nil
}

func startNetwork(threadCount int) error {
	libraryPath, err := findLibraryPath()
	if err != nil && threadCount > 1 {
		return err
	}
	return libfdb.StartNetwork(threadCount, libraryPath)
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
// One such handle for each path stays open until the process ends.
func trackClusterFile(path string) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if slices.Contains(network.trackedFiles, path) {
		return
	}
	network.trackedFiles = append(network.trackedFiles, path)
	if _, err := libfdb.OpenClusterFile(path); err != nil {
		slog.Warn("the FoundationDB cluster file will not follow a change of coordinators", "path", path, "error", err)
	}
}

// getErrorCode returns 0 if err is not a FoundationDB error.
func getErrorCode(err error) int {
	var libraryError libfdb.Error
	errors.As(err, &libraryError)
	return int(libraryError)
}
