package knownbug

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

type errorCounter struct {
	testing.TB
	errorCount int
}

func (c *errorCounter) Errorf(string, ...any) { c.errorCount++ }

func TestExpectFailsOnlyOnceTheBugIsGone(t *testing.T) {
	counter := &errorCounter{TB: t}
	Expect(counter, "example", errors.New("wrong answer"))
	require.Zero(t, counter.errorCount)
	Expect(counter, "example", nil)
	require.Equal(t, 1, counter.errorCount)
}
