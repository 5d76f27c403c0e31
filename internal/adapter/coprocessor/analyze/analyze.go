// Package analyze collects the statistics of ANALYZE TABLE and computes the
// checksums of ADMIN CHECKSUM TABLE, each in one scan.
package analyze

import (
	"bytes"
	"container/heap"
	"errors"
	"fmt"
	"hash/crc64"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// sliceOverheadBytes is the memory of a retained slice apart from its content.
const sliceOverheadBytes = 64

// Message is a serializable reply.
type Message interface{ Marshal() ([]byte, error) }

// CollectStatistics returns the reply to request.
func CollectStatistics(request *tipb.AnalyzeReq, source *scan.Source) (Message, error) {
	if err := source.ValidateTableRanges(); err != nil {
		return nil, err
	}
	switch request.Tp {
	case tipb.AnalyzeType_TypeIndex, tipb.AnalyzeType_TypeCommonHandle:
		return analyzeIndex(request.IdxReq, source, request.Tp == tipb.AnalyzeType_TypeCommonHandle)
	case tipb.AnalyzeType_TypeColumn:
		result, err := analyzeColumns(request.ColReq, source, false)
		return result.GetColumnsResp(), err
	case tipb.AnalyzeType_TypeMixed:
		return analyzeColumns(request.ColReq, source, true)
	case tipb.AnalyzeType_TypeFullSampling:
		return sampleRows(request.ColReq, source)
	default:
		return nil, errors.New("analyze of this kind not implemented")
	}
}

var checksumTable = crc64.MakeTable(crc64.ECMA)

// ComputeChecksum returns the XOR of the CRC-64 of each key and value. With a
// rewrite rule, each key counts as it was before the rewrite.
func ComputeChecksum(request *tipb.ChecksumRequest, source *scan.Source) (*tipb.ChecksumResponse, error) {
	if request.Algorithm != tipb.ChecksumAlgorithm_Crc64_Xor {
		return nil, fmt.Errorf("unknown checksum algorithm %s", request.Algorithm)
	}
	oldPrefix, newPrefix := request.Rule.GetOldPrefix(), request.Rule.GetNewPrefix()
	prefixChecksum := crc64.Checksum(oldPrefix, checksumTable)
	result := &tipb.ChecksumResponse{}
	return result, source.NewScanner(scan.Options{}, false).VisitPairs(func(pair *scan.Pair) error {
		suffix, hasPrefix := bytes.CutPrefix(pair.Key, newPrefix)
		if !hasPrefix {
			if err := source.Limiter.ReserveMemory(sqltype.ErrorBytesPerQuotedByte * len(newPrefix)); err != nil {
				return err
			}
			return fmt.Errorf("Wrong prefix expect: %s", sqltype.ListBytes(newPrefix)) //nolint:staticcheck // TiKV's wording.
		}
		result.Checksum ^= crc64.Update(crc64.Update(prefixChecksum, checksumTable, suffix), checksumTable, pair.Value)
		result.TotalKvs++
		result.TotalBytes += uint64(len(oldPrefix) + len(suffix) + len(pair.Value))
		return nil
	})
}

// greatestSet keeps the greatest elements that it was offered, in a min-heap.
type greatestSet[Element any] struct {
	capacity int64
	isLess   func(left, right Element) bool
	elements []Element
}

// accepts reports whether insert would keep element.
func (s *greatestSet[Element]) accepts(element Element) bool {
	return s.capacity > 0 && (!s.isFull() || s.isLess(s.elements[0], element))
}

func (s *greatestSet[Element]) isFull() bool { return int64(len(s.elements)) >= s.capacity }

// insert adds an accepted element and evicts the least one if the set is full.
func (s *greatestSet[Element]) insert(element Element) {
	if s.isFull() {
		heap.Pop(s)
	}
	heap.Push(s, element)
}

// Len, Less, Swap, Push and Pop implement heap.Interface.
func (s *greatestSet[Element]) Len() int { return len(s.elements) }

func (s *greatestSet[Element]) Less(left, right int) bool {
	return s.isLess(s.elements[left], s.elements[right])
}

func (s *greatestSet[Element]) Swap(left, right int) {
	s.elements[left], s.elements[right] = s.elements[right], s.elements[left]
}

func (s *greatestSet[Element]) Push(element any) { s.elements = append(s.elements, element.(Element)) }

func (s *greatestSet[Element]) Pop() any {
	s.elements = s.elements[:len(s.elements)-1]
	return nil
}
