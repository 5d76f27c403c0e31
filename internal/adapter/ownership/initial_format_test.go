package ownership

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func startManager(t *testing.T, db kv.DB, address string, initialFormat uint64) *Manager {
	manager, err := Start(t.Context(), Config{
		DB: db, Address: address, InitialFormat: initialFormat, Engine: engine.DefaultConfig(), Logger: slog.New(slog.DiscardHandler),
		GetTimestamp: func(context.Context) (uint64, error) { return 1, nil },
	})
	require.NoError(t, err)
	t.Cleanup(manager.Close)
	return manager
}

func TestOnlyTheFirstRegistrationSetsTheInitialFormat(t *testing.T) {
	for _, formats := range [][2]uint64{{1, topology.SupportedFormat}, {topology.SupportedFormat, 1}} {
		synctest.Test(t, func(t *testing.T) {
			db := memkv.New()
			require.Equal(t, formats[0], startManager(t, db, "a:1", formats[0]).Topology().ClusterFormat())
			require.Equal(t, formats[0], startManager(t, db, "b:1", formats[1]).Topology().ClusterFormat())
		})
	}
}
