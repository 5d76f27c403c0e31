package simulation

import (
	"math/rand/v2"
	"sync"
	"time"
)

// lockedSource makes a rand.Rand safe for concurrent use.
type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}

// forkRandom returns a generator that is seeded from parent and is safe for concurrent use.
// Each component has its own, so that its draws do not depend on the scheduling of the others.
func forkRandom(parent *rand.Rand) *rand.Rand {
	return rand.New(&lockedSource{source: rand.NewPCG(parent.Uint64(), parent.Uint64())})
}

func choose[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawSubset returns from one to all of choices. A run with few kinds of fault
// reaches states that the other kinds would reset.
func drawSubset[T any](random *rand.Rand, choices []T) (subset []T) {
	for _, index := range random.Perm(len(choices))[:1+random.IntN(len(choices))] {
		subset = append(subset, choices[index])
	}
	return subset
}

// drawDuration returns a uniform duration in (0, maximum].
func drawDuration(random *rand.Rand, maximum time.Duration) time.Duration {
	return 1 + time.Duration(random.Int64N(int64(maximum)))
}
