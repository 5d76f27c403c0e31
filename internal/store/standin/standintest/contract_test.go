package standintest_test

import (
	"testing"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/kvtest"
	"github.com/parvane/kvbridge/internal/store/standin/standintest"
)

func TestContract(t *testing.T) {
	t.Parallel()
	cluster := standintest.Start(t, standintest.Options{})
	kvtest.Run(t, kvtest.Config{Open: func(*testing.T) kv.DB { return cluster.Open() }})
}
