package coordinator

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestMemberConfirmsOnlyTheCurrentHolderUnderItsOwnName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var now time.Duration
		db := memkv.NewWithOptions(memkv.Options{ManualClock: true})
		member := &Coordinator{Config: Config{Name: "a"}, Elector: election.NewElector(election.Config{
			DB: db, Name: "a", Logger: slog.New(slog.DiscardHandler), OnElected: func(*election.Term) {},
			Clock: election.Clock{GetMonotonicTime: func() time.Duration { return now }, GetWallTime: time.Now},
		})}
		go func() { _ = member.Elector.Run(t.Context()) }()
		synctest.Wait()
		lease, err := record.Cell[struct{ Holder uint64 }]("lease").Load(t.Context(), db)
		require.NoError(t, err)
		confirmHolder := func(name string, holderID uint64) error {
			_, err := member.serveConfirmation(t.Context(), &confirmationRequest{name, holderID})
			return err
		}

		require.NoError(t, confirmHolder("a", lease.Holder))
		require.Error(t, confirmHolder("b", lease.Holder))
		require.Error(t, confirmHolder("a", lease.Holder+2))
		now += time.Second
		require.Error(t, confirmHolder("a", lease.Holder), "the member has seen no renewal for the lease's duration")
	})
}
