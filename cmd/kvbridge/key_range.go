package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/admin"
)

// maxRateMiB is the largest value of --rate-mib.
const maxRateMiB = 1 << 20

// keyRangeOptions holds the flags that restrict a pass over all data to a range.
type keyRangeOptions struct {
	startKey, endKey string
	isHex            bool
}

func (o *keyRangeOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.startKey, "start-key", "", "first `KEY` to read (default: the first of all)")
	flags.StringVar(&o.endKey, "end-key", "", "`KEY` before which to stop (default: none)")
	flags.BoolVar(&o.isHex, "hex", false, "KEY is hexadecimal")
}

func (o *keyRangeOptions) parseSpan() (span mvcc.Span, err error) {
	if span.Start, err = admin.ParseKey(o.startKey, o.isHex); err != nil {
		return span, fmt.Errorf("--start-key: %w", err)
	}
	if span.End, err = admin.ParseKey(o.endKey, o.isHex); err != nil {
		return span, fmt.Errorf("--end-key: %w", err)
	}
	if span.IsEmpty() {
		return span, fmt.Errorf("--start-key is not below --end-key: they are %s and %s", admin.Key(span.Start), admin.Key(span.End))
	}
	return span, nil
}
