package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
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

// scrubber computes the checksum of a running etcd's keys from its watch events,
// and compares the database with it periodically and on request.
type scrubber struct {
	server   *server
	logger   *slog.Logger
	checksum atomic.Pointer[keyChecksum]
	// requests carries channels that are closed once a scrub is within scrubLifetime.
	requests chan chan struct{}
	// done is closed when the scrubber has ended with err.
	done chan struct{}
	err  error
}

// startScrubber takes ownership of hashes, which describes verified keys of
// current. The scrubber ends with etcd.
func startScrubber(current *server, hashes *keyHashes, logger *slog.Logger) *scrubber {
	s := &scrubber{server: current, logger: logger, requests: make(chan chan struct{}), done: make(chan struct{})}
	s.checksum.Store(new(hashes.checksum))
	go func() {
		defer close(s.done)
		s.err = current.runAttached(func() error { return s.run(hashes) })
	}()
	return s
}

func (s *scrubber) run(hashes *keyHashes) error {
	for interval := minScrubInterval; ; {
		request, err := s.followChanges(hashes, interval)
		if err != nil {
			return err
		}
		startTime := time.Now()
		scan, err := s.server.scanSnapshot(hashes.checksum.Revision)
		if err == nil {
			err = classifyReadError(scan.compareChecksum(hashes.checksum))
		}
		switch {
		case errors.Is(err, errCorrupt):
			return err
		case err != nil:
			s.logger.Warn("cannot verify etcd's database", "error", err)
			time.Sleep(monitorInterval)
		default:
			hashes = scan.hashes
			s.checksum.Store(new(hashes.checksum))
		}
		if request != nil {
			close(request)
		}
		interval = max(minScrubInterval, scrubIntervalFactor*time.Since(startTime))
	}
}

// followChanges updates hashes until a scrub is due, and returns the request for it, if any.
func (s *scrubber) followChanges(hashes *keyHashes, interval time.Duration) (chan struct{}, error) {
	stream := s.server.etcd.Watchable().NewWatchStream()
	defer stream.Close()
	if _, err := stream.Watch(clientv3.AutoWatchID, []byte{0}, []byte{}, hashes.checksum.Revision+1); err != nil {
		return nil, fmt.Errorf("watch etcd's keys: %w", err)
	}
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
		case response := <-stream.Chan():
			if response.CompactRevision != 0 {
				return nil, nil
			}
			err := s.applyEvents(hashes, response.Events)
			s.checksum.Store(new(hashes.checksum))
			if err != nil {
				return nil, err
			}
		}
	}
}

// applyEvents stops before a revision that supersedes a corrupt record. A comparison with
// that record may have made the replica diverge, and no later checksum would cover it.
func (s *scrubber) applyEvents(hashes *keyHashes, events []mvccpb.Event) error {
	for len(events) > 0 {
		revision, count := events[0].Kv.ModRevision, 0
		for ; count < len(events) && events[count].Kv.ModRevision == revision; count++ {
			if err := s.verifyRecord(hashes, events[count].Kv.Key); err != nil {
				return err
			}
		}
		for _, event := range events[:count] {
			hashes.applyChange(revision, event.Kv, event.Type == mvccpb.DELETE)
		}
		events = events[count:]
	}
	return nil
}

// verifyRecord compares the database's record of key with hashes, unless it is compacted.
func (s *scrubber) verifyRecord(hashes *keyHashes, key []byte) error {
	expected, exists := hashes.byKey[string(key)]
	if !exists {
		return nil
	}
	result, err := s.server.etcd.KV().Range(context.Background(), key, nil, mvcc.RangeOptions{Rev: hashes.checksum.Revision})
	if err == nil && len(result.KVs) == 1 && computePairHash(&result.KVs[0]) != expected {
		return fmt.Errorf("%w: a record at revision %d does not match its checksum", errCorrupt, hashes.checksum.Revision)
	}
	return nil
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
// It must be called within runAttached.
func (s *server) scanSnapshot(revisions ...int64) (*databaseScan, error) {
	file, err := os.Create(filepath.Join(s.directory, snapshotFileName))
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.Remove(file.Name()) }() // The next call overwrites a remaining file.
	snapshot := s.etcd.Backend().Snapshot()
	_, err = snapshot.WriteTo(file)
	if errors.Is(err, io.EOF) {
		err = classifyReadError(fmt.Errorf("database is truncated: %w", err))
	}
	if err := errors.Join(err, snapshot.Close(), file.Close()); err != nil {
		return nil, err
	}
	return scanDatabase(file.Name(), revisions...)
}
