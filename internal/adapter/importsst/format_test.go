package importsst_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestFormat3ServesWriteAndRefusesDownload(t *testing.T) {
	t.Parallel()
	db := memkv.New()
	_, err := topology.NewCatalog(db, nil).Update(t.Context(), func(change *topology.Change) error {
		change.SetInitialFormat(mvcc.FormatVersion3)
		return nil
	})
	require.NoError(t, err)
	f := startFixture(t, db)
	pairs := makePairs("t", 3, 5000, "")
	require.Empty(t, f.ingest("t", f.writeFile(pairs, 0)))
	f.requireRows("t", pairs)
	_, err = import_sstpb.NewImportSSTClient(f.dialAdapter(0)).Download(t.Context(), &import_sstpb.DownloadRequest{Sst: *f.newMeta("t")})
	require.ErrorContains(t, err, "import needs storage format 4")
}
