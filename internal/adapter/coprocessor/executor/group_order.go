package executor

import "github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"

// probeWidth is the bucket count of one probe in TiKV on x86-64. It is 8 on AArch64.
const probeWidth = 16

// groupTable orders groups as TiKV returns them: by their buckets in a Swiss table with
// triangular probing, which starts with 4 buckets and doubles above a load of 7/8. It serves no lookup.
type groupTable struct {
	buckets    []groupBucket
	groupCount int
}

type groupBucket struct {
	group *group
	// fullProbeCount counts the probes from this bucket that are known to be full. It
	// keeps insertion fast for dates and reals, whose hashes share their low bits.
	fullProbeCount int
}

func (t *groupTable) addGroup(context *sqltype.Context, added *group) (err error) {
	if t.groupCount++; t.groupCount > len(t.buckets)*7/8 {
		previous := t.buckets
		if t.buckets, err = allocateSlice[groupBucket](context, max(2*len(previous), 4)); err != nil {
			return err
		}
		for _, bucket := range previous {
			if bucket.group == nil {
				continue
			}
			if err = context.ChargeWork(t.fillBucket(bucket.group)); err != nil {
				return err
			}
		}
	}
	return context.ChargeWork(t.fillBucket(added))
}

// fillBucket stores added in the first empty bucket of its probe sequence, and returns the count of buckets tried.
func (t *groupTable) fillBucket(added *group) (visitCount int) {
	mask := len(t.buckets) - 1
	start := int(added.hash) & mask
	for probe := &t.buckets[start].fullProbeCount; ; *probe++ {
		first := start + *probe*(*probe+1)/2*probeWidth
		for offset := range probeWidth {
			visitCount++
			if bucket := &t.buckets[(first+offset)&mask]; bucket.group == nil {
				bucket.group = added
				return visitCount
			}
		}
	}
}
