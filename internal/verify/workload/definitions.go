package workload

import (
	"context"
	"fmt"
	"strings"

	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/freight"
	"github.com/parvane/kvbridge/internal/verify/workload/stress"
)

// workload is the life cycle that the runner drives, in the order of the methods.
// A returned error counts as an error or a violation of the run.
type workload interface {
	// GetStreams returns the initial data.
	GetStreams() []dataset.Stream
	// Prepare does the remaining unmeasured set-up.
	Prepare(ctx context.Context) error
	// Run ends when the window stops, or for a one-time workload when its work is done.
	Run(ctx context.Context) error
	// Check verifies the final state.
	Check(ctx context.Context) error
}

type definition struct {
	name, summary string
	// defaultRowCount is nonzero for a workload whose data outlasts the run. The
	// others get temporary tables, with temporaryRowCount as the dataset's RowCount.
	defaultRowCount, minRowCount int64
	temporaryRowCount            int64
	// isOneTime marks a workload that does a fixed amount of work, from the end of the warm-up.
	isOneTime bool
	create    func(*Config, *dataset.Environment, *dataset.Dataset) workload
}

var definitions = []definition{
	{
		name: "freight", summary: "the shipment and billing mix",
		defaultRowCount: 100_000, minRowCount: freight.MinRowCount,
		create: func(c *Config, e *dataset.Environment, d *dataset.Dataset) workload {
			return freight.New(e, d, freight.Mixes[c.Mix])
		},
	},
	{
		name: "wide-rows", summary: "reads of 27 KB rows, and one update in four",
		defaultRowCount: 10_000, minRowCount: 1,
		create: func(_ *Config, e *dataset.Environment, d *dataset.Dataset) workload {
			return stress.NewWideRows(e, d)
		},
	},
	{
		name: "hot-row", summary: "single-row updates by --waiters transactions on one row",
		create: func(c *Config, e *dataset.Environment, d *dataset.Dataset) workload {
			return stress.NewHotRow(e, d, c.Stress.getHotRow())
		},
	},
	{
		name: "hot-account", summary: "freight's bill by --waiters transactions on one account", temporaryRowCount: 10_000,
		create: func(c *Config, e *dataset.Environment, d *dataset.Dataset) workload {
			return stress.NewHotAccount(e, d, c.Stress.getHotRow())
		},
	},
	{
		name: "large-transaction", summary: "once: one transaction that inserts --transaction-mb", isOneTime: true,
		create: func(c *Config, e *dataset.Environment, d *dataset.Dataset) workload {
			return stress.NewLargeTransaction(e, d, c.Stress.getLargeTransaction())
		},
	},
	{
		name: "long-locks", summary: "once: pessimistic locks held for --hold, then committed", isOneTime: true,
		create: func(c *Config, e *dataset.Environment, d *dataset.Dataset) workload {
			return stress.NewLongLocks(e, d, c.Stress.HoldTime)
		},
	},
	{
		name: "lock-storm", summary: "once: --readers resolve the locks of --crashed-transactions", isOneTime: true,
		create: func(c *Config, e *dataset.Environment, d *dataset.Dataset) workload {
			return stress.NewLockStorm(e, d, c.Stress.getLockStorm())
		},
	},
	{
		name: "long-scan", summary: "once: scans over --deleted-rows, and one that outlasts a store transaction", isOneTime: true,
		create: func(c *Config, e *dataset.Environment, d *dataset.Dataset) workload {
			return stress.NewLongScan(e, d, c.Stress.DeletedRowCount)
		},
	},
}

func (d *definition) isPersistent() bool { return d.defaultRowCount != 0 }

func findDefinition(name string) *definition {
	for i := range definitions {
		if definitions[i].name == name {
			return &definitions[i]
		}
	}
	return nil
}

func getWorkloadNames() (names []string) {
	for _, d := range definitions {
		names = append(names, d.name)
	}
	return names
}

// DescribeWorkloads returns one line of help for each workload.
func DescribeWorkloads() string {
	var lines []string
	for _, d := range definitions {
		lines = append(lines, fmt.Sprintf("  %-18s %s", d.name, d.summary))
	}
	return strings.Join(lines, "\n")
}
