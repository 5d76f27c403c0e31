package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestAdapterDoesNotRegisterInFormat1(t *testing.T) {
	db := memkv.New()
	_, err := topology.NewCatalog(db, nil).Update(t.Context(), func(change *topology.Change) error {
		change.SetInitialFormat(1)
		return nil
	})
	require.NoError(t, err)
	_, err = Start(t.Context(), Config{DB: db, Address: "a:1", Engine: engine.DefaultConfig()})
	require.ErrorIs(t, err, errFormat1)
}
