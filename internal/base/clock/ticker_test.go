package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTickerDeliversOneTickWhileItsReceiverIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ticker := NewTicker(time.Second)
		defer ticker.Stop()
		time.Sleep(3500 * time.Millisecond)
		require.Len(t, ticker.C, 1)
	})
}
