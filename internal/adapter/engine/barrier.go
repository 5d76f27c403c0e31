package engine

import "context"

// WaitForAdmittedWrites returns once every write that is in progress now has failed or is visible to reads.
func (r *Range) WaitForAdmittedWrites(ctx context.Context) error {
	return r.waitForWrites(ctx, false)
}
