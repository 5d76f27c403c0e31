package connect

import (
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// RaiseFormatMarker makes the releases below FormatVersion refuse the data at
// their start. The transaction must belong to a view that this package opened.
func RaiseFormatMarker(transaction *kv.Transaction) {
	transaction.Set([]byte(formatKey), fmt.Append(nil, formatMagic, FormatVersion))
}
