package mvcc

import (
	"fmt"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

// decoder consumes a stored value.
type decoder struct{ binaryreader.Reader }

func newDecoder(data []byte) decoder {
	return decoder{binaryreader.Reader{Rest: data}}
}

func (d *decoder) checkEnd(kind string) error {
	if d.IsInvalid || len(d.Rest) > 0 {
		return fmt.Errorf("%w: invalid %s encoding", ErrCorrupt, kind)
	}
	return nil
}

func getFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}
