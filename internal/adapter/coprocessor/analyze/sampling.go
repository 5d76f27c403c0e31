package analyze

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/pingcap/tipb/go-tipb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
)

// rowSampler implements statistics version 2. Its per-column lists have one
// element for each column and then one for each column group.
type rowSampler struct {
	request  *tipb.AnalyzeColumnsReq
	reader   *rowReader
	result   tipb.RowSampleCollector
	distinct []*distinctSketch
	// reservoir keeps the rows with the greatest random weights. If the request has
	// a sample rate instead of a sample size, it is unbounded and all weights are 0.
	reservoir greatestSet[sampledRow]
	// sampleBytes is the memory of the sampled rows and of their part of the reply,
	// and reservedBytes its largest value so far.
	sampleBytes, reservedBytes int
	groupKey                   []byte
}

// sampledRow keeps a row in its stored form, which is a fraction of the size of its datums.
type sampledRow struct {
	pair   scan.Pair
	weight int64
	// messageSize is the byte count of the serialized tipb.RowSample.
	messageSize int
}

func (r *sampledRow) getMemoryBytes() int {
	return len(r.pair.Key) + len(r.pair.Value) + r.messageSize + 2*sliceOverheadBytes
}

// Field numbers in tipb.AnalyzeColumnsResp, tipb.RowSampleCollector and tipb.RowSample.
const (
	fieldRowCollector = 3
	fieldSamples      = 1
	fieldSampleColumn = 1
	fieldSampleWeight = 2
	// tagSize is the byte count of the tag of each of these fields.
	tagSize = 1
)

// serializedMessage is a Message in its wire form.
type serializedMessage []byte

func (m serializedMessage) Marshal() ([]byte, error) { return m, nil }

func sampleRows(request *tipb.AnalyzeColumnsReq, source *scan.Source) (Message, error) {
	reader, err := newRowReader(request, source)
	if err != nil {
		return nil, err
	}
	columnCount := len(request.ColumnsInfo)
	for _, group := range request.ColumnGroups {
		for _, offset := range group.ColumnOffsets {
			if uint64(offset) >= uint64(columnCount) || len(group.ColumnOffsets) > columnCount {
				return nil, fmt.Errorf("column group of %d offsets has offset %d, but the request has %d columns", len(group.ColumnOffsets), offset, columnCount)
			}
		}
	}
	count := columnCount + len(request.ColumnGroups)
	s := &rowSampler{request: request, reader: reader}
	s.result.NullCounts, s.result.TotalSize = make([]int64, count), make([]int64, count)
	s.reservoir.capacity = request.SampleSize
	if request.SampleSize <= 0 {
		s.reservoir.capacity = math.MaxInt64
	}
	s.reservoir.isLess = func(left, right sampledRow) bool { return left.weight < right.weight }
	for range count {
		s.distinct = append(s.distinct, newDistinctSketch(source.Limiter, request.SketchSize))
	}
	if err = reader.visitRows(s.addRow); err != nil {
		return nil, err
	}
	for _, sketch := range s.distinct {
		s.result.FmSketch = append(s.result.FmSketch, sketch.toMessage())
	}
	return s.serializeResponse()
}

// serializeResponse writes the samples directly in their wire form, because the
// generated message needs a slice header and an allocation for each column.
func (s *rowSampler) serializeResponse() (serializedMessage, error) {
	summary, err := s.result.Marshal()
	if err != nil {
		return nil, err
	}
	size := len(summary)
	for _, sample := range s.reservoir.elements {
		size += tagSize + protowire.SizeBytes(sample.messageSize)
	}
	output := make([]byte, 0, tagSize+protowire.SizeBytes(size))
	output = protowire.AppendVarint(protowire.AppendTag(output, fieldRowCollector, protowire.BytesType), uint64(size))
	for _, sample := range s.reservoir.elements {
		if err = s.reader.loadRow(&sample.pair); err != nil {
			return nil, err
		}
		output = protowire.AppendVarint(protowire.AppendTag(output, fieldSamples, protowire.BytesType), uint64(sample.messageSize))
		for _, datum := range s.reader.datums {
			output = protowire.AppendBytes(protowire.AppendTag(output, fieldSampleColumn, protowire.BytesType), datum)
		}
		output = protowire.AppendVarint(protowire.AppendTag(output, fieldSampleWeight, protowire.VarintType), uint64(sample.weight))
	}
	return append(output, summary...), nil
}

func (s *rowSampler) addRow(pair *scan.Pair) error {
	s.result.Count++
	columnCount := len(s.reader.datums)
	for index := range columnCount {
		if err := s.addColumn(index, index); err != nil {
			return err
		}
	}
	for index, group := range s.request.ColumnGroups {
		if err := s.addGroup(columnCount+index, group.ColumnOffsets); err != nil {
			return err
		}
	}
	return s.sampleRow(pair)
}

func (s *rowSampler) addColumn(resultIndex, column int) error {
	if s.reader.isNull(column) {
		s.result.NullCounts[resultIndex]++
		return nil
	}
	s.result.TotalSize[resultIndex] += int64(len(s.reader.datums[column]) - 1)
	return s.distinct[resultIndex].insert(s.reader.sortKeys[column])
}

// addGroup counts no NULLs for a group of several columns: they are part of its key.
func (s *rowSampler) addGroup(resultIndex int, columns []int64) (err error) {
	if len(columns) == 1 {
		return s.addColumn(resultIndex, int(columns[0]))
	}
	size := 0
	for _, column := range columns {
		size += len(s.reader.sortKeys[column])
	}
	if s.groupKey, err = s.reader.context.GrowBuffer(s.groupKey[:0], size); err != nil {
		return err
	}
	for _, column := range columns {
		s.result.TotalSize[resultIndex] += int64(len(s.reader.datums[column]) - 1)
		s.groupKey = append(s.groupKey, s.reader.sortKeys[column]...)
	}
	return s.distinct[resultIndex].insert(s.groupKey)
}

func (s *rowSampler) sampleRow(pair *scan.Pair) error {
	var sample sampledRow
	if s.request.SampleSize > 0 {
		if sample.weight = rand.Int64(); !s.reservoir.accepts(sample) {
			return nil
		}
	} else if rand.Float64() >= s.request.GetSampleRate() {
		return nil
	}
	sample.pair = scan.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value), CommitTS: pair.CommitTS}
	sample.messageSize = tagSize + protowire.SizeVarint(uint64(sample.weight))
	for _, datum := range s.reader.datums {
		sample.messageSize += tagSize + protowire.SizeBytes(len(datum))
	}
	if s.sampleBytes += sample.getMemoryBytes(); s.reservoir.isFull() {
		s.sampleBytes -= s.reservoir.elements[0].getMemoryBytes()
	}
	s.reservoir.insert(sample)
	growth := max(s.sampleBytes-s.reservedBytes, 0)
	s.reservedBytes += growth
	return s.reader.source.Limiter.ReserveMemory(growth)
}
