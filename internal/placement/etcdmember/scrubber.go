package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"
)

const (
	// The time between two scrubs is minScrubInterval, or scrubIntervalFactor
	// times the duration of the last one if that is longer.
	minScrubInterval    = time.Minute
	scrubIntervalFactor = 100
	// scrubLifetime is how long after a scrub learners may be admitted.
	scrubLifetime    = time.Second
	snapshotFileName = "scrub.db"
)

// scrubber verifies all of a running etcd's database, periodically and on request.
type scrubber struct {
	server *server
	logger *slog.Logger
	// requests carries channels that are closed once a scrub is within scrubLifetime.
	requests chan chan struct{}
	// done is closed when the scrubber has ended with err.
	done chan struct{}
	err  error
}

// startScrubber starts a scrubber that ends with etcd.
func startScrubber(current *server, logger *slog.Logger) *scrubber {
	s := &scrubber{server: current, logger: logger, requests: make(chan chan struct{}), done: make(chan struct{})}
	go func() {
		defer close(s.done)
		s.err = current.runAttached(s.run)
	}()
	return s
}

func (s *scrubber) run() error {
	for interval := minScrubInterval; ; {
		request, err := s.waitUntilDue(interval)
		if err != nil {
			return err
		}
		startTime := time.Now()
		if _, err := s.server.scanSnapshot(); errors.Is(err, errCorrupt) {
			return err
		} else if err != nil {
			s.logger.Warn("cannot verify etcd's database", "error", err)
			time.Sleep(monitorInterval)
		}
		if request != nil {
			close(request)
		}
		interval = max(minScrubInterval, scrubIntervalFactor*time.Since(startTime))
	}
}

// waitUntilDue returns when a scrub is due, with the request for it, if any.
func (s *scrubber) waitUntilDue(interval time.Duration) (chan struct{}, error) {
	scrubTime, timeout := time.Now(), time.After(interval)
	for {
		select {
		case <-s.server.etcd.StoppingNotify():
			return nil, s.server.newStoppedError()
		case <-timeout:
			return nil, nil
		case request := <-s.requests:
			if time.Since(scrubTime) > scrubLifetime {
				return request, nil
			}
			close(request)
		}
	}
}

// waitForScrub returns nil once a recent scrub has found no corruption. A scrub
// that outlasts ctx continues, and serves the next call.
func (s *scrubber) waitForScrub(ctx context.Context) error {
	request := make(chan struct{})
	for requests := s.requests; ; requests = nil {
		select {
		case requests <- request:
		case <-request:
			return nil
		case <-s.done:
			return s.err
		case <-ctx.Done():
			return fmt.Errorf("etcd's leader is verifying its database: %w", ctx.Err())
		}
	}
}

// scanSnapshot is scanDatabase for a running etcd, which keeps its file locked.
// It must be called within runAttached, and calls must not overlap.
func (s *server) scanSnapshot(revisions ...int64) (*databaseScan, error) {
	file, err := os.Create(filepath.Join(s.directory, snapshotFileName))
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.Remove(file.Name()) }() // The next call overwrites a remaining file.
	snapshot := s.etcd.Backend().Snapshot()
	if _, err = snapshot.WriteTo(file); errors.Is(err, io.EOF) {
		err = classifyReadError(fmt.Errorf("database is truncated: %w", err))
	}
	if err := errors.Join(err, snapshot.Close(), file.Close()); err != nil {
		return nil, err
	}
	return scanDatabase(file.Name(), revisions...)
}
