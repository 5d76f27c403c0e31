package engine

import "github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"

// Every error but ErrUnknownOutcome means that the command was not applied. Package fencedstore describes them.
var (
	ErrRangeClosed    = fencedstore.ErrRangeClosed
	ErrNotOwner       = fencedstore.ErrNotOwner
	ErrUnavailable    = fencedstore.ErrUnavailable
	ErrKeyOutOfRange  = fencedstore.ErrKeyOutOfRange
	ErrUnknownOutcome = fencedstore.ErrUnknownOutcome
)
