package engine

import (
	"context"
	"fmt"
)

// ReadSafePoint returns the current safe point of garbage collection, or 0 if the engine has no source of one.
func (e *Engine) ReadSafePoint(ctx context.Context) (uint64, error) {
	if e.config.GetSafePoint == nil {
		return 0, nil
	}
	safePoint, err := e.config.GetSafePoint(ctx)
	if err != nil {
		return 0, fmt.Errorf("%w: read the safe point: %s", ErrUnavailable, err.Error())
	}
	return safePoint, nil
}
