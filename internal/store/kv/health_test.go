package kv_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
)

type limitsOnlyDB struct{ kv.DB }

func (limitsOnlyDB) Limits() kv.Limits { return kv.DefaultLimits() }

type reportingDB struct{ limitsOnlyDB }

func (reportingDB) ReadHealth(context.Context) (kv.Health, error) {
	return kv.Health{RedundancyMode: "triple"}, nil
}

func TestReadHealthFollowsWrappers(t *testing.T) {
	health, err := kv.ReadHealth(t.Context(), prefixkv.Wrap(reportingDB{}, []byte("p")))
	require.NoError(t, err)
	require.Equal(t, "triple", health.RedundancyMode)

	_, err = kv.ReadHealth(t.Context(), prefixkv.Wrap(limitsOnlyDB{}, []byte("p")))
	require.ErrorIs(t, err, errors.ErrUnsupported)
}
