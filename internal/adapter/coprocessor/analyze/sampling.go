package analyze

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
)

// rowSampler implements statistics version 2. Its per-column lists have one
// element for each column and then one for each column group.
type rowSampler struct {
	request  *tipb.AnalyzeColumnsReq
	reader   *rowReader
	result   tipb.RowSampleCollector
	distinct []*distinctSketch
	// reservoir keeps the rows with the greatest random weights, if the request has a sample size.
	reservoir greatestSet[*tipb.RowSample]
	groupKey  []byte
}

func sampleRows(request *tipb.AnalyzeColumnsReq, source *scan.Source) (*tipb.AnalyzeColumnsResp, error) {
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
	s.reservoir.isLess = func(left, right *tipb.RowSample) bool { return left.Weight < right.Weight }
	for range count {
		s.distinct = append(s.distinct, newDistinctSketch(source.Limiter, request.SketchSize))
	}
	if err = reader.visitRows(s.addRow); err != nil {
		return nil, err
	}
	s.result.Samples = append(s.result.Samples, s.reservoir.elements...)
	for _, sketch := range s.distinct {
		s.result.FmSketch = append(s.result.FmSketch, sketch.toMessage())
	}
	return &tipb.AnalyzeColumnsResp{RowCollector: &s.result}, nil
}

func (s *rowSampler) addRow() error {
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
	return s.sampleRow()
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
func (s *rowSampler) addGroup(resultIndex int, columns []int64) error {
	if len(columns) == 1 {
		return s.addColumn(resultIndex, int(columns[0]))
	}
	s.groupKey = s.groupKey[:0]
	for _, column := range columns {
		s.result.TotalSize[resultIndex] += int64(len(s.reader.datums[column]) - 1)
		s.groupKey = append(s.groupKey, s.reader.sortKeys[column]...)
	}
	return s.distinct[resultIndex].insert(s.groupKey)
}

func (s *rowSampler) sampleRow() error {
	var candidate tipb.RowSample
	if s.reservoir.capacity > 0 {
		if candidate.Weight = rand.Int64(); !s.reservoir.accepts(&candidate) {
			return nil
		}
	} else if rand.Float64() >= s.request.GetSampleRate() {
		return nil
	}
	sample, byteCount := &tipb.RowSample{Weight: candidate.Weight}, 0
	for _, datum := range s.reader.datums {
		sample.Row = append(sample.Row, bytes.Clone(datum))
		byteCount += 2*len(datum) + sliceOverheadBytes
	}
	switch {
	case s.reservoir.capacity <= 0:
		s.result.Samples = append(s.result.Samples, sample)
	case s.reservoir.isFull():
		byteCount = 0 // It replaces another row.
		fallthrough
	default:
		s.reservoir.insert(sample)
	}
	return s.reader.source.Limiter.ReserveMemory(byteCount)
}
