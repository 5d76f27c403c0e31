package cdcclient

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/cdcpb"
)

// Assembler turns the rows of one subscription into COMMITTED rows. The zero value is ready for use.
// It holds the PREWRITE of each lock, and the COMMITs that overtake the initial scan.
type Assembler struct {
	prewrites     map[lockID]*cdcpb.Event_Row
	earlyRows     []*cdcpb.Event_Row
	isInitialized bool
}

type lockID struct {
	key     string
	startTS uint64
}

// AddRow calls report for each version that row completes.
func (a *Assembler) AddRow(row *cdcpb.Event_Row, report func(*cdcpb.Event_Row) error) error {
	switch row.Type {
	case cdcpb.Event_COMMITTED:
		return report(row)
	case cdcpb.Event_PREWRITE:
		if a.prewrites == nil {
			a.prewrites = map[lockID]*cdcpb.Event_Row{}
		}
		id := lockID{string(row.Key), row.StartTs}
		// The scan's row can follow a live one of a pipelined transaction's later flush.
		if a.isInitialized || a.prewrites[id] == nil || row.Generation >= a.prewrites[id].Generation {
			a.prewrites[id] = row
		}
	case cdcpb.Event_COMMIT, cdcpb.Event_ROLLBACK:
		if a.isInitialized {
			return a.endLock(row, report)
		}
		a.earlyRows = append(a.earlyRows, row)
	case cdcpb.Event_INITIALIZED:
		for _, early := range a.earlyRows {
			if err := a.endLock(early, report); err != nil {
				return err
			}
		}
		a.earlyRows, a.isInitialized = nil, true
	}
	return nil
}

func (a *Assembler) endLock(row *cdcpb.Event_Row, report func(*cdcpb.Event_Row) error) error {
	id := lockID{string(row.Key), row.StartTs}
	prewrite := a.prewrites[id]
	delete(a.prewrites, id)
	switch {
	case row.Type == cdcpb.Event_ROLLBACK || prewrite == nil && !a.isInitialized:
		return nil // Without a PREWRITE, the scan has sent the version as COMMITTED.
	case prewrite == nil:
		return fmt.Errorf("the COMMIT of start_ts %d at %d has no PREWRITE", row.StartTs, row.CommitTs)
	}
	prewrite.Type, prewrite.CommitTs = cdcpb.Event_COMMITTED, row.CommitTs
	return report(prewrite)
}
