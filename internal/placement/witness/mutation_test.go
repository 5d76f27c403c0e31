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
			Name: "loop acknowledges a batch that arrived during the sync", File: "append_loop.go", Test: "TestLoopAcknowledgesOnlyTheBatchesThatPrecededASync",
			Original:    "SyncedCount: handler.coveredCount",
			Replacement: "SyncedCount: handler.addedCount",
		},
		{
			Name: "loop acknowledges a failed sync", File: "append_loop.go", Test: "TestLoopAcknowledgesNoFailedSync",
			Original:    "err := l.witness.table.sync(context.Background())",
			Replacement: "var err error; _ = l.witness.table.sync(context.Background())",
		},
		{
			Name: "loop ignores the fences", File: "append_loop.go", Test: "TestLoopRefusesRevokedSealedAndForeignBatches",
			Original:    "openAppend(h.ctx, request)",
			Replacement: "findState(request)",
		},
	})
}
