package stress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestStarvationCheck(t *testing.T) {
	h := &HotRow{waiterCount: 2000}
	assert.NoError(t, h.recordGrant(0, 2000, 40*time.Second), "a slow but fair queue")
	assert.NoError(t, h.recordGrant(0, 20_000, 2*time.Second), "overtaken during a retry backoff")
	assert.ErrorContains(t, h.recordGrant(0, 20_000, 40*time.Second), "starvation")
	assert.ErrorContains(t, h.recordGrant(7, 7, time.Millisecond), "lost update")
}
