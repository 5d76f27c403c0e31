package engine

// A write cannot be refused for the older records that it reads. It keeps them only
// up to a limit that grows with its key count, as its charge at admission does.
const (
	minHistoryBytes    = 64 << 10
	historyBytesPerKey = 1 << 10
	// maxUntrimmedKeyCount covers a batch of ResolveLock, which searches a key once for each holder of
	// a shared lock. Trimming would not lower its peak, because so many keys are searched together.
	maxUntrimmedKeyCount = 256
)

func (k *keyReader) isOverHistoryLimit() bool {
	return len(k.states) > maxUntrimmedKeyCount && k.store.GetHistoryBytes() > minHistoryBytes+historyBytesPerKey*len(k.states)
}

// TrimHistory implements mvcc.KeyReader.
func (k *keyReader) TrimHistory(key []byte, ts uint64) bool {
	if !k.isOverHistoryLimit() {
		return false
	}
	if state := k.findState(key); state != nil {
		state.TrimHistory(ts)
	}
	return true
}
