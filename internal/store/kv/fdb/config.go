// Package fdb implements kv.DB on FoundationDB's C library.
//
// Open exists only with the build tag fdb, which needs cgo and FoundationDB's
// client package. The files that do not import libfdb have no build tag, so
// that every build compiles and tests them.
package fdb

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"time"
)

const (
	defaultConnectTimeout = 15 * time.Second
	maxThreadCount        = 64
	maxClusterFileBytes   = 64 << 10
)

// Config selects a FoundationDB cluster.
type Config struct {
	// ClusterFile is the path of the cluster file.
	ClusterFile string
	// ThreadCount is the count of network threads. The first Open of a process
	// fixes it. 0 selects half the cores, from 2 to 8.
	ThreadCount int
	// ConnectTimeout bounds Open. 0 selects 15 seconds.
	ConnectTimeout time.Duration
	// AcceptsLockedDatabase makes Open succeed on a locked database, which only DB.RunLockAware can then access.
	AcceptsLockedDatabase bool
}

// Validate reports the errors that need no connection to detect.
func (c Config) Validate() error {
	if c.ThreadCount < 0 || c.ThreadCount > maxThreadCount {
		return fmt.Errorf("the FoundationDB client thread count is %d, expected 1 to %d", c.ThreadCount, maxThreadCount)
	}
	_, err := c.readConnectionString()
	return err
}

func (c Config) fillDefaults() Config {
	c.ThreadCount = cmp.Or(c.ThreadCount, min(max(runtime.GOMAXPROCS(0)/2, 2), 8))
	c.ConnectTimeout = cmp.Or(c.ConnectTimeout, defaultConnectTimeout)
	return c
}

// readConnectionString returns the cluster file without comments and line
// breaks. The client library validates its syntax.
func (c Config) readConnectionString() (string, error) {
	file, err := os.Open(c.ClusterFile)
	if err != nil {
		return "", fmt.Errorf("read the FoundationDB cluster file: %w", err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxClusterFileBytes+1))
	if err != nil {
		return "", fmt.Errorf("read the FoundationDB cluster file: %w", err)
	}
	connectionString := parseClusterFile(string(content))
	if len(content) > maxClusterFileBytes || !strings.Contains(connectionString, "@") {
		return "", fmt.Errorf("%s is not a FoundationDB cluster file, expected DESCRIPTION:ID@HOST:PORT", c.ClusterFile)
	}
	return connectionString, nil
}

func parseClusterFile(content string) string {
	var connectionString strings.Builder
	for line := range strings.Lines(strings.TrimPrefix(content, "\ufeff")) {
		line, _, _ = strings.Cut(line, "#")
		connectionString.WriteString(strings.TrimSpace(line))
	}
	return connectionString.String()
}
