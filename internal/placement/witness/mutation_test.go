package witness

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestIdentityAndStartTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "witness serves another cluster", File: "service.go", Test: "TestRequestForAnotherClusterOrBootIsRefused",
			Original:    "request.ClusterID != w.config.ClusterID || ",
			Replacement: "",
		},
		{
			Name: "witness answers for another boot", File: "service.go", Test: "TestRequestForAnotherClusterOrBootIsRefused",
			Original:    " || request.BootID != w.bootID",
			Replacement: "",
		},
		{
			Name: "witness loads another cluster's entries", File: "log.go", Test: "TestLogIgnoresOtherClusterAndRefusesNewerFormat",
			Original:    " || next.clusterID != l.clusterID",
			Replacement: "",
		},
		{
			Name: "loaded blocks are not synced", File: "table.go", Test: "TestAdaptersShareOneSync",
			Original:    "file.Sync()",
			Replacement: "error(nil)",
		},
		{
			Name: "witness acknowledges a batch that arrived during the sync", File: "service.go", Test: "TestAppendAcknowledgesOnlyTheBatchesThatPrecededASync",
			Original:    "SyncedCount: batchCount",
			Replacement: "SyncedCount: max(batchCount, added.batchCount)",
		},
		{
			Name: "witness acknowledges a failed sync", File: "service.go", Test: "TestAppendAcknowledgesNoFailedSync",
			Original:    "w.table.sync(stream.Context(), entryCount); err != nil",
			Replacement: "w.table.sync(stream.Context(), entryCount); err != nil && false",
		},
		{
			Name: "witness ignores the fences", File: "service.go", Test: "TestAppendRefusesRevokedSealedAndForeignBatches",
			Original:    "w.checkFence(stream.Context(), first.Batch.Incarnation)",
			Replacement: "error(nil)",
		},
	})
}
