package freight

import "github.com/parvane/kvbridge/internal/verify/workload/dataset"

// Mix is the percentage of each transaction type, and the Zipf exponents of the keys.
// The statement transaction has the remaining percentage.
type Mix struct {
	trackPercent, scanEventPercent, billPercent, bookPercent int
	readSkew, writeSkew                                      float64
}

// StandardMix is the name of the mix for which the targets are set.
const StandardMix = "standard"

// Mixes holds the mixes by name.
var Mixes = map[string]Mix{
	StandardMix: {trackPercent: 40, scanEventPercent: 25, billPercent: 20, bookPercent: 10, readSkew: dataset.ReadSkew, writeSkew: dataset.WriteSkew},
	// month-end has more writes, longer scans and fewer cache hits. Tune nothing to it:
	// it shows whether a gain carries over to other traffic.
	"month-end": {trackPercent: 15, scanEventPercent: 10, billPercent: 40, bookPercent: 20, readSkew: 0.5, writeSkew: 0.4},
}
