// Package health judges the store for `kvbridge status` and for the alerts.
package health

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/docker/go-units"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// ReportPath serves a Report on every placement member, under PD's API prefix.
	ReportPath = "kvbridge/store"
	// ReportTimeout bounds ReadReport. With a full disk FoundationDB needs 26 s for its status,
	// which names that disk. Its client library gives up after 30 s.
	ReportTimeout = 35 * time.Second
	probeTimeout  = 2 * time.Second

	// minAvailableRatio is twice the fraction of a disk at which FoundationDB stops all transactions by default.
	minAvailableRatio = 0.1
	// maxBackupAge applies to a running backup, whose age is normally about a minute.
	maxBackupAge = 15 * time.Minute
	// defectiveRelease has a client library that can crash, and an fdbdr that can skip mutations.
	defectiveRelease = "8.0.0"
)

// Report is one process's view of the store.
type Report struct {
	// ReadError is the error of ProbeStore, or empty.
	ReadError string `json:"read_error,omitempty"`
	// FoundationDB is nil on the stand-in store.
	FoundationDB *kv.Health `json:"foundationdb,omitempty"`
	// Problems says what an operator should know or change, apart from ReadError.
	Problems []string `json:"problems,omitempty"`
}

// ProbeStore gets a read version and reads one key. As for an adapter's reads,
// the version has immediate priority, which a store with a full disk still serves.
func ProbeStore(ctx context.Context, db kv.DB) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	version, err := db.GetReadVersion(ctx, kv.PriorityImmediate)
	if err == nil {
		_, err = db.Read(ctx, version, []kv.Query{{Begin: []byte{0}, End: []byte{0xff}, Limit: 1}})
	}
	return err
}

// admitsTransactions reports whether db gives a read version at default priority, which a full disk prevents.
func admitsTransactions(ctx context.Context, db kv.DB) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := db.GetReadVersion(ctx, kv.PriorityDefault)
	return err == nil
}

// ReadReport probes db and asks it for its own status.
func ReadReport(ctx context.Context, db kv.DB) Report {
	var probe probeResult
	var task sync.WaitGroup
	task.Go(func() { probe = runProbe(ctx, db) })
	report := readStatus(ctx, db)
	task.Wait()
	return probe.addTo(report)
}

// probeResult is the part of a Report that does not depend on the store's status.
type probeResult struct {
	readError string
	// isThrottled is set if the store serves only requests of immediate priority.
	isThrottled bool
}

func runProbe(ctx context.Context, db kv.DB) probeResult {
	if err := ProbeStore(ctx, db); err != nil {
		return probeResult{readError: err.Error()}
	}
	return probeResult{isThrottled: !admitsTransactions(ctx, db)}
}

func (p probeResult) addTo(report Report) Report {
	if report.ReadError = p.readError; p.isThrottled {
		report.Problems = append(slices.Clip(report.Problems), "the store serves reads but holds writes back; check its disk space and load")
	}
	return report
}

// readStatus returns a Report without the probe's result.
func readStatus(ctx context.Context, db kv.DB) Report {
	ctx, cancel := context.WithTimeout(ctx, ReportTimeout)
	defer cancel()
	status, err := kv.ReadHealth(ctx, db)
	switch {
	case err == nil:
		return Report{FoundationDB: &status, Problems: listProblems(status)}
	case errors.Is(err, errors.ErrUnsupported):
		return Report{}
	}
	return Report{Problems: []string{fmt.Sprintf("FoundationDB does not report its status: %v", err)}}
}

func listProblems(status kv.Health) (problems []string) {
	addProblemIf := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			problems = append(problems, "FoundationDB "+fmt.Sprintf(format, arguments...))
		}
	}
	addProblemIf(!status.IsAvailable, "is unavailable; run 'status details' in fdbcli")
	addProblemIf(status.IsLocked, "is locked by a restore, by replication or by an operator")
	if status.RedundancyMode != "" {
		hasOneCopy := status.RedundancyMode == "single"
		addProblemIf(hasOneCopy, "keeps one copy of the data, so a lost disk loses commits; run 'configure triple' in fdbcli")
		addProblemIf(!hasOneCopy && status.FaultTolerance < 1, "cannot survive the failure of another zone; start or add processes")
	}
	addProblemIf(strings.HasPrefix(status.StorageEngine, "memory"), "uses the storage engine %s, which stops when the data exceeds RAM", status.StorageEngine)
	addProblemIf(status.DataState == "healing" || status.DataState == "missing_data", "has lost replicas: its data state is %s", status.DataState)
	addProblemIf(status.LimitingReason != "", "delays transactions because of %s", status.LimitingReason)
	for _, address := range status.DegradedProcesses {
		addProblemIf(true, "avoids the process at %q, which is slow or cut off from others; check its disk, CPU and network", address)
	}
	for _, role := range DiskRoles {
		if address, disk, exists := FindMaxDisk(status, role, GetUsedRatio); exists {
			addProblemIf(disk.GetAvailableRatio() < minAvailableRatio, "has only %s of %s available on the %s disk of %q, and stops all transactions at 5%%; add disks or free space",
				units.BytesSize(float64(disk.AvailableBytes)), units.BytesSize(float64(disk.TotalBytes)), role, address)
		}
	}
	for _, backup := range status.Backups {
		if backup.IsRunning && backup.AgeSeconds != nil {
			addProblemIf(*backup.AgeSeconds > maxBackupAge.Seconds(), "can restore the running backup %q only to %.0f minutes ago; run 'fdbbackup status'", backup.Tag, *backup.AgeSeconds/60)
		}
	}
	addProblemIf(slices.Contains(ListReleases(status), defectiveRelease), "runs release %s, whose client library can crash and whose fdbdr can skip mutations; upgrade it", defectiveRelease)
	for _, message := range status.Problems {
		addProblemIf(true, "reports %q", message)
	}
	return problems
}

// ListReleases returns the distinct releases of the processes, sorted.
func ListReleases(status kv.Health) (releases []string) {
	for _, process := range status.Processes {
		if process.Release != "" {
			releases = append(releases, process.Release)
		}
	}
	slices.Sort(releases)
	return slices.Compact(releases)
}
