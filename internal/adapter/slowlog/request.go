package slowlog

import (
	"strings"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/tablekey"
)

// maxTextBytes truncates the texts that a client chooses.
const maxTextBytes = 96

// requestSummary holds no byte of a key or value but the IDs of the first key's table and index.
type requestSummary struct {
	regionID, tableID, indexID uint64
	// keyCount counts a query's ranges.
	keyCount              int
	source, resourceGroup string
	startTS, connectionID uint64
}

func summarizeRequest(request any) (s requestSummary) {
	if request, hasContext := request.(interface{ GetContext() *kvrpcpb.Context }); hasContext {
		header := request.GetContext()
		s.regionID, s.connectionID = header.GetRegionId(), header.GetSourceStmt().GetConnectionId()
		s.source, s.resourceGroup = truncateText(header.GetRequestSource()), truncateText(header.GetResourceControlContext().GetResourceGroupName())
	}
	if query, isQuery := request.(*coprocessor.Request); isQuery && s.connectionID == 0 {
		s.connectionID = query.GetConnectionId()
	}
	var firstKey []byte
	firstKey, s.keyCount = findKeys(request)
	s.tableID, s.indexID = tablekey.ParseIDs(firstKey)
	s.startTS = findStartTS(request)
	return s
}

func truncateText(text string) string {
	if len(text) <= maxTextBytes {
		return text
	}
	return strings.Clone(text[:maxTextBytes])
}

func findKeys(request any) (firstKey []byte, keyCount int) {
	switch request := request.(type) {
	case interface{ GetMutations() []*kvrpcpb.Mutation }:
		return getFirst(request.GetMutations()).GetKey(), len(request.GetMutations())
	case interface{ GetPairs() []*kvrpcpb.KvPair }:
		return getFirst(request.GetPairs()).GetKey(), len(request.GetPairs())
	case *coprocessor.Request:
		return getFirst(request.GetRanges()).GetStart(), len(request.GetRanges())
	case interface{ GetKeys() [][]byte }:
		return getFirst(request.GetKeys()), len(request.GetKeys())
	case interface{ GetKey() []byte }:
		return request.GetKey(), 1
	case interface{ GetPrimaryKey() []byte }:
		return request.GetPrimaryKey(), 1
	case interface{ GetPrimaryLock() []byte }:
		return request.GetPrimaryLock(), 1
	case interface{ GetStartKey() []byte }:
		return request.GetStartKey(), 0
	}
	return nil, 0
}

func getFirst[T any](elements []T) (first T) {
	if len(elements) > 0 {
		return elements[0]
	}
	return first
}

func findStartTS(request any) uint64 {
	switch request := request.(type) {
	case interface{ GetStartVersion() uint64 }:
		return request.GetStartVersion()
	case interface{ GetStartTs() uint64 }:
		return request.GetStartTs()
	case interface{ GetLockTs() uint64 }:
		return request.GetLockTs()
	case interface{ GetVersion() uint64 }:
		return request.GetVersion()
	}
	return 0
}

// classifyResult omits the text of an error, which can contain keys.
func classifyResult(response any, err error) string {
	if err != nil {
		return "no_answer"
	}
	if response, canFail := response.(interface{ GetRegionError() *errorpb.Error }); canFail && response.GetRegionError() != nil {
		return "region_error"
	}
	hasError := false
	switch response := response.(type) {
	case interface{ GetErrors() []*kvrpcpb.KeyError }:
		hasError = len(response.GetErrors()) > 0
	case interface{ GetError() *kvrpcpb.KeyError }:
		hasError = response.GetError() != nil
	case interface{ GetError() string }:
		hasError = response.GetError() != ""
	case *coprocessor.Response:
		hasError = response.GetLocked() != nil || response.GetOtherError() != ""
	}
	if hasError {
		return "error"
	}
	return "ok"
}
