package workload

import (
	"context"
	"fmt"
	"strings"

	"github.com/parvane/kvbridge/internal/workload/dataset"
	"github.com/parvane/kvbridge/internal/workload/freight"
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
		create: func(_ *Config, e *dataset.Environment, d *dataset.Dataset) workload { return freight.New(e, d) },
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
