package model

import (
	"fmt"
	"strconv"
	"strings"
)

// Wildcard stands for any text, also an empty one, inside an error text of the
// model. It replaces TiKV's source locations, dumps of its internal structures
// and values that the model does not know.
const Wildcard = "…"

// MatchText reports whether text equals pattern, apart from each Wildcard in pattern.
func MatchText(pattern, text string) bool {
	parts := strings.Split(pattern, Wildcard)
	text, isMatch := strings.CutPrefix(text, parts[0])
	if len(parts) == 1 {
		return isMatch && text == ""
	}
	for index := 1; isMatch && index < len(parts)-1; index++ {
		_, text, isMatch = strings.Cut(text, parts[index])
	}
	return isMatch && strings.HasSuffix(text, parts[len(parts)-1])
}

// formatBytes returns Rust's debug form of a byte vector. TiDB decodes the key
// of a TxnLockNotFound text from it.
func formatBytes(data string) string {
	text := []byte{'['}
	for index := range len(data) {
		if index > 0 {
			text = append(text, ", "...)
		}
		text = strconv.AppendUint(text, uint64(data[index]), 10)
	}
	return string(append(text, ']'))
}

func formatOptionalBytes(data string, isPresent bool) string {
	if !isPresent {
		return "None"
	}
	return "Some(" + formatBytes(data) + ")"
}

// layer is the nesting of error types that TiKV prints around an error.
type layer string

const (
	storageLayer layer = "Error(%s)"
	engineLayer  layer = "Error(Kv(Error(%s)))"
	txnLayer     layer = "Error(Txn(Error(%s)))"
	mvccLayer    layer = "Error(Txn(Error(Mvcc(Error(%s)))))"
)

func (l layer) formatError(format string, arguments ...any) string {
	return fmt.Sprintf(string(l), fmt.Sprintf(format, arguments...))
}
