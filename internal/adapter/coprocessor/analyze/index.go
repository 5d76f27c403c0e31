package analyze

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
)

// keyCollector summarizes the sorted keys of an index or a clustered handle.
type keyCollector struct {
	histogram   *histogram
	frequencies frequencySketch
	distinct    *distinctSketch
}

type keyCollectorSizes interface {
	GetBucketSize() int64
	GetSketchSize() int64
	GetCmsketchDepth() int32
	GetCmsketchWidth() int32
}

func newKeyCollector(limiter scan.Limiter, sizes keyCollectorSizes) (*keyCollector, error) {
	frequencies, err := newFrequencySketch(limiter, sizes.GetCmsketchDepth(), sizes.GetCmsketchWidth())
	return &keyCollector{
		histogram: newHistogram(limiter, sizes.GetBucketSize()), frequencies: frequencies,
		distinct: newDistinctSketch(limiter, sizes.GetSketchSize()),
	}, err
}

// insert adds the first columnCount datums and returns them. The frequency
// sketch also counts every shorter column prefix.
func (c *keyCollector) insert(datums []byte, columnCount int) (key []byte, err error) {
	for rest := datums; columnCount > 0; columnCount-- {
		if _, rest, err = codec.SplitDatum(rest); err != nil {
			return nil, err
		}
		key = datums[:len(datums)-len(rest)]
		c.frequencies.add(key, 1)
	}
	if err = c.distinct.insert(key); err != nil {
		return nil, err
	}
	return key, c.histogram.insert(key)
}

func (c *keyCollector) toMessage() *tipb.AnalyzeIndexResp {
	return &tipb.AnalyzeIndexResp{
		Hist: &c.histogram.message, Cms: c.frequencies.message,
		Collector: &tipb.SampleCollector{FmSketch: c.distinct.toMessage()},
	}
}

// frequentKeys finds the most frequent keys of a sorted sequence.
type frequentKeys struct {
	limiter scan.Limiter
	set     greatestSet[tipb.CMSketchTopN]
	// run is the current run of equal keys. It borrows the key.
	run tipb.CMSketchTopN
}

func (f *frequentKeys) insert(key []byte) (err error) {
	if !bytes.Equal(key, f.run.Data) {
		err = f.closeRun()
	}
	f.run.Data = key
	f.run.Count++
	return err
}

func (f *frequentKeys) closeRun() (err error) {
	if f.run.Count > 0 && f.set.accepts(f.run) {
		if !f.set.isFull() {
			err = f.limiter.ReserveMemory(2*len(f.run.Data) + sliceOverheadBytes)
		}
		f.set.insert(tipb.CMSketchTopN{Data: bytes.Clone(f.run.Data), Count: f.run.Count})
	}
	f.run.Count = 0
	return err
}

func analyzeIndex(request *tipb.AnalyzeIndexReq, source *scan.Source, isClusteredHandle bool) (*tipb.AnalyzeIndexResp, error) {
	collector, err := newKeyCollector(source.Limiter, request)
	if err != nil {
		return nil, err
	}
	frequent := &frequentKeys{limiter: source.Limiter}
	frequent.set.isLess = func(left, right tipb.CMSketchTopN) bool {
		return cmp.Or(cmp.Compare(left.Count, right.Count), bytes.Compare(left.Data, right.Data)) < 0
	}
	switch version := request.GetVersion(); version {
	case 0, 1:
	case 2:
		collector.histogram.distinctStep, frequent.set.capacity = 1, int64(request.GetTopNSize())
	default:
		return nil, fmt.Errorf("unknown analyze version %d", version)
	}
	cutPrefix := codec.CutIndexPrefix
	if isClusteredHandle {
		cutPrefix = codec.CutRecordPrefix
	}
	err = source.NewScanner(scan.Options{KeyOnly: true}, false).VisitPairs(func(pair *scan.Pair) error {
		key, err := cutPrefix(pair.Key)
		if err != nil {
			return err
		}
		if key, err = collector.insert(key, int(request.GetNumColumns())); err != nil {
			return err
		}
		return frequent.insert(key)
	})
	if err == nil {
		err = frequent.closeRun()
	}
	if sketch := collector.frequencies.message; sketch != nil {
		// The most frequent keys are reported exactly, and leave the counters.
		for _, element := range frequent.set.elements {
			collector.frequencies.add(element.Data, -int64(element.Count))
			sketch.TopN = append(sketch.TopN, &element)
		}
	}
	return collector.toMessage(), err
}
