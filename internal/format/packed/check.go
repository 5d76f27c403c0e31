package packed

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Problem is an inconsistency of the segment that starts at the logical store key Begin.
type Problem struct {
	Begin       []byte
	Description string
}

// segmentCheck verifies one segment, and the absence of runs between it and its predecessor.
type segmentCheck struct {
	read     ReadFunc
	isStaged func(prefix []byte) bool
	begin    []byte
	problems []Problem
}

// CheckFirstSegment verifies the manifest, indexes, filters and blocks of the first segment that starts in keys, and
// that every run up to it is listed or staged. It returns the keys that remain. All calls of read must use one version.
func CheckFirstSegment(read ReadFunc, keys kv.Range, isStaged func(prefix []byte) bool) (rest kv.Range, problems []Problem, err error) {
	c := segmentCheck{read: read, isStaged: isStaged, begin: keys.Begin}
	query := segment.MakeQuery(keys)
	query.Limit = 1
	results, err := read([]kv.Query{query})
	if err != nil {
		return keys, nil, err
	}
	checked, manifest := keys, &segment.Manifest{}
	if pairs := results[0].Pairs; len(pairs) > 0 {
		if c.begin, _, err = segment.ParseKey(pairs[0].Key); err != nil {
			// The position of the next segment is unknown.
			return kv.Range{}, []Problem{{keys.Begin, err.Error()}}, nil //nolint:nilerr // Damage is a result.
		}
		checked.End = kv.KeyAfter(c.begin)
		manifest, err = c.checkManifest()
	}
	if err == nil {
		err = c.checkRuns(segment.GetTableRange(segment.RunTable, checked), manifest.Runs)
	}
	if errors.Is(err, block.ErrCorrupt) {
		c.addProblem("%v", err)
	} else if err != nil {
		return keys, nil, err
	}
	return kv.Range{Begin: checked.End, End: keys.End}, c.problems, nil
}

func (c *segmentCheck) addProblem(format string, arguments ...any) {
	c.problems = append(c.problems, Problem{c.begin, fmt.Sprintf(format, arguments...)})
}

// visitPairs reads all pairs of query.
func (c *segmentCheck) visitPairs(query kv.Query, visit func(kv.Pair)) error {
	for hasMore := true; hasMore; {
		results, err := c.read([]kv.Query{query})
		if err != nil {
			return err
		}
		for _, pair := range results[0].Pairs {
			visit(pair)
		}
		query, hasMore = query.Resume(results[0])
	}
	return nil
}

func (c *segmentCheck) checkManifest() (*segment.Manifest, error) {
	var parts []kv.Pair
	if err := c.visitPairs(segment.MakeQuery(kv.KeyRange(c.begin)), func(pair kv.Pair) { parts = append(parts, pair) }); err != nil {
		return nil, err
	}
	manifests, err := segment.DecodeManifests(parts)
	if err != nil {
		return nil, err
	}
	keys := manifests[0].Keys
	others := segment.MakeQuery(kv.Range{Begin: kv.KeyAfter(keys.Begin), End: keys.End})
	others.Limit = 1
	results, err := c.read([]kv.Query{others, {Begin: keys.Begin, End: keys.End, Limit: 1}})
	if err != nil {
		return nil, err
	}
	if pairs := results[0].Pairs; len(pairs) > 0 {
		c.addProblem("manifest %x starts inside the segment", pairs[0].Key)
	}
	if pairs := results[1].Pairs; len(pairs) > 0 && !segment.IsArchiveKey(keys.Begin) {
		c.addProblem("key %x is stored inside the segment, where no read finds it", pairs[0].Key)
	}
	return manifests[0], nil
}

// checkRuns verifies that storeKeys holds the values of runs, and otherwise only staged runs.
func (c *segmentCheck) checkRuns(storeKeys kv.Range, runs []sortedrun.Run) error {
	values := make([][]kv.Pair, len(runs))
	var lastPrefix []byte
	for query := (kv.Query{Begin: storeKeys.Begin, End: storeKeys.End, ByteLimit: maxWindowBytes}); bytes.Compare(query.Begin, query.End) < 0; {
		results, err := c.read([]kv.Query{query})
		if err != nil {
			return err
		}
		pairs, isStaged := results[0].Pairs, false
		for _, pair := range pairs {
			prefix := pair.Key[:max(len(pair.Key)-sortedrun.ValueIndexBytes, 1)]
			index := slices.IndexFunc(runs, func(run sortedrun.Run) bool { return bytes.Equal(run.Prefix, prefix) })
			if isStaged = index < 0 && c.isStaged(prefix); index >= 0 {
				values[index] = append(values[index], pair)
			} else if !isStaged && !bytes.Equal(prefix, lastPrefix) {
				c.addProblem("run %x is in no manifest and is not staged", prefix)
			}
			lastPrefix = prefix
		}
		if len(pairs) == 0 || !results[0].More && query.Limit == 0 {
			break
		} else if isStaged {
			// The runs of a staged file can exceed what one version lets a check read, so it takes one value of each.
			query.Begin, query.Limit = kv.PrefixEnd(lastPrefix), 1
		} else {
			query.Begin, query.Limit = kv.KeyAfter(pairs[len(pairs)-1].Key), 0
		}
	}
	for index := range runs {
		if err := runs[index].Check(values[index]); err != nil {
			c.addProblem("%v", err)
		}
	}
	return nil
}
