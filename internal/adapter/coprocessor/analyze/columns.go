package analyze

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
)

// columnCollector summarizes one column for statistics version 1.
type columnCollector struct {
	limiter     scan.Limiter
	sampleLimit int64
	result      tipb.SampleCollector
	frequencies frequencySketch
	distinct    *distinctSketch
	datum       []byte
	samples     []sampledDatum
}

type sampledDatum struct {
	datum     []byte
	rowNumber int64
}

// sampleOverheadBytes is the memory of a sampledDatum apart from its content.
const sampleOverheadBytes = 32

// analyzeColumns implements statistics version 1. A leading integer handle gets
// a histogram, and every other column a sample and sketches.
func analyzeColumns(request *tipb.AnalyzeColumnsReq, source *scan.Source, includesClusteredHandle bool) (*tipb.AnalyzeMixedResp, error) {
	reader, err := newRowReader(request, source)
	if err != nil {
		return nil, err
	}
	firstColumn := 0
	if request.ColumnsInfo[0].PkHandle {
		firstColumn = 1
	}
	collectors := make([]columnCollector, len(request.ColumnsInfo)-firstColumn)
	for index := range collectors {
		if err = collectors[index].initialize(request, source.Limiter); err != nil {
			return nil, err
		}
	}
	handleHistogram := newHistogram(source.Limiter, request.BucketSize)
	var clusteredHandle *keyCollector
	if includesClusteredHandle {
		if len(request.PrimaryColumnIds) > len(request.ColumnsInfo) {
			return nil, fmt.Errorf("request has %d primary column ids but %d columns", len(request.PrimaryColumnIds), len(request.ColumnsInfo))
		}
		if clusteredHandle, err = newKeyCollector(source.Limiter, request); err != nil {
			return nil, err
		}
	}
	err = reader.visitRows(func(*scan.Pair) (err error) {
		if firstColumn == 1 {
			err = handleHistogram.insert(reader.datums[0])
		}
		if count := len(request.PrimaryColumnIds); clusteredHandle != nil && err == nil {
			_, err = clusteredHandle.insert(bytes.Join(reader.datums[:count], nil), count)
		}
		for index := 0; index < len(collectors) && err == nil; index++ {
			err = collectors[index].insert(reader, firstColumn+index)
		}
		return err
	})
	result := &tipb.AnalyzeMixedResp{ColumnsResp: &tipb.AnalyzeColumnsResp{PkHist: &handleHistogram.message}}
	for index := range collectors {
		result.ColumnsResp.Collectors = append(result.ColumnsResp.Collectors, collectors[index].toMessage())
	}
	if clusteredHandle != nil {
		result.IndexResp = clusteredHandle.toMessage()
	}
	return result, err
}

func (c *columnCollector) initialize(request *tipb.AnalyzeColumnsReq, limiter scan.Limiter) (err error) {
	c.limiter, c.sampleLimit, c.distinct = limiter, request.SampleSize, newDistinctSketch(limiter, request.SketchSize)
	c.frequencies, err = newFrequencySketch(limiter, request.GetCmsketchDepth(), request.GetCmsketchWidth())
	c.result.CmSketch, c.result.TotalSize = c.frequencies.message, new(int64)
	return err
}

// encodeColumn sets c.datum to the form that TiDB hashes when it queries the
// sketches: varints for integers and durations, and sort keys for strings.
func (c *columnCollector) encodeColumn(reader *rowReader, column int) {
	datum := reader.datums[column]
	switch {
	case reader.decoder.Schema[column].IsString():
		c.datum = codec.AppendBytesDatum(c.datum[:0], reader.sortKeys[column])
	case datum[0] == codec.FlagInt || datum[0] == codec.FlagDuration:
		number, _ := codec.DecodeIntegerDatum(datum)
		c.datum = binary.AppendVarint(append(c.datum[:0], codec.FlagVarint), number)
	case datum[0] == codec.FlagUint:
		number, _ := codec.DecodeIntegerDatum(datum)
		c.datum = binary.AppendUvarint(append(c.datum[:0], codec.FlagUvarint), uint64(number))
	default:
		c.datum = append(c.datum[:0], datum...)
	}
}

func (c *columnCollector) insert(reader *rowReader, column int) error {
	if reader.isNull(column) {
		c.result.NullCount++
		return nil
	}
	var err error
	if c.datum, err = reader.context.GrowBuffer(c.datum[:0], len(reader.sortKeys[column])+maxDatumOverheadBytes); err != nil {
		return err
	}
	c.encodeColumn(reader, column)
	c.result.Count++
	*c.result.TotalSize += int64(len(c.datum) - 1)
	c.frequencies.add(c.datum, 1)
	if err := c.distinct.insert(c.datum); err != nil {
		return err
	}
	index, growth := c.result.Count-1, 0
	if index < c.sampleLimit {
		c.samples, growth = append(c.samples, sampledDatum{}), sampleOverheadBytes
	} else if index = rand.Int64N(c.result.Count); index >= c.sampleLimit {
		return nil
	}
	sample := &c.samples[index]
	previousCapacity := cap(sample.datum)
	sample.datum, sample.rowNumber = append(sample.datum[:0], c.datum...), c.result.Count
	return c.limiter.ReserveMemory(growth + 2*(cap(sample.datum)-previousCapacity))
}

func (c *columnCollector) toMessage() *tipb.SampleCollector {
	// Samples are in row order, from which TiDB derives the column's correlation.
	slices.SortFunc(c.samples, func(left, right sampledDatum) int { return cmp.Compare(left.rowNumber, right.rowNumber) })
	c.result.Samples = make([][]byte, len(c.samples))
	for index, sample := range c.samples {
		c.result.Samples[index] = sample.datum
	}
	c.result.FmSketch, c.samples = c.distinct.toMessage(), nil
	return &c.result
}
