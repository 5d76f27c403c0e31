package kv

import "errors"

// The numbers in these comments are FoundationDB's error codes.
var (
	// ErrConflict (1020) means that the commit was not applied because one of
	// its read conflict ranges was written after its read version.
	ErrConflict = errors.New("store transaction conflicts with another")
	// ErrTooOld (1007) means that the version left the version window or, for a
	// commit, predates a recovery. The commit was not applied.
	ErrTooOld = errors.New("store read version is too old")
	// ErrFutureVersion (1009, 1037) means that storage has not reached the version.
	ErrFutureVersion = errors.New("store has not reached the read version")
	// ErrThrottled (1042, 1051, 1078 and others) means that the store refused
	// the request because of overload. The commit was not applied.
	ErrThrottled = errors.New("store is overloaded")
	// ErrRefused (1038, 2125, 2130 and others) means that the store refuses the
	// request until an operator acts, as with a locked database or a client
	// library of another version. The commit was not applied.
	ErrRefused = errors.New("store refuses requests")
	// ErrUnknownResult (1021, 1031, 1039) means that the commit may have been
	// applied. Callers must also assume that it can still be applied later.
	ErrUnknownResult = errors.New("store commit result is unknown")

	// ErrTransactionTooLarge (2101) means that Commit.Size exceeds the limit.
	ErrTransactionTooLarge = errors.New("store transaction is too large")
	// ErrKeyTooLarge (2102) means that the key of a Set exceeds the limit.
	ErrKeyTooLarge = errors.New("store key is too large")
	// ErrValueTooLarge (2103) means that the value of a Set exceeds the limit.
	ErrValueTooLarge = errors.New("store value is too large")
	// ErrInvalidKey (2004, 2005) means a key outside the key space or an inverted range.
	ErrInvalidKey = errors.New("store key or range is invalid")

	// ErrClosed means that the DB was closed before the request was sent.
	ErrClosed = errors.New("store connection is closed")
)

// IsRetryable reports whether the request was not applied and can succeed on a
// fresh read version.
func IsRetryable(err error) bool {
	return errors.Is(err, ErrConflict) || errors.Is(err, ErrTooOld) ||
		errors.Is(err, ErrFutureVersion) || errors.Is(err, ErrThrottled) || errors.Is(err, ErrRefused)
}

// IsInvalid reports whether the request violates the contract, so that it was
// not applied and cannot succeed.
func IsInvalid(err error) bool {
	return errors.Is(err, ErrTransactionTooLarge) || errors.Is(err, ErrKeyTooLarge) ||
		errors.Is(err, ErrValueTooLarge) || errors.Is(err, ErrInvalidKey)
}

// IsNotCommitted reports whether err from DB.Commit proves that the commit was
// not applied and never will be.
func IsNotCommitted(err error) bool {
	return IsRetryable(err) || IsInvalid(err) || errors.Is(err, ErrClosed)
}
