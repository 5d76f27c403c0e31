package election

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestTakeoverBoundIsTheFirstAnswerOfMembersAndStore(t *testing.T) {
	const hedgeDelay = 2 * time.Millisecond
	for name, test := range map[string]struct {
		replyDelay                  time.Duration
		isCutOff, isVersionExpected bool
	}{
		"near members":                    {replyDelay: hedgeDelay / 2},
		"distant member":                  {replyDelay: 5 * hedgeDelay, isVersionExpected: true},
		"distant member and failed store": {replyDelay: 5 * hedgeDelay, isCutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				elector := NewElector(Config{
					DB: &simulatedMember{DB: memkv.New(), isCutOff: test.isCutOff}, HedgeDelay: hedgeDelay,
					ConfirmHolder: func(ctx context.Context, _ uint64) error { return clock.Sleep(ctx, test.replyDelay) },
				})
				version, err := elector.getTakeoverBound(t.Context())
				require.NoError(t, err)
				require.Equal(t, test.isVersionExpected, version > 0)
			})
		})
	}
}
