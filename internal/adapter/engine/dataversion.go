package engine

// GetDataVersion returns a number that identifies the range's locks and records, or 0 while they can be changing.
// Every change holds a latch. One that starts later sees the read's max_ts, and so commits above its timestamp.
func (s *snapshot) GetDataVersion() uint64 {
	r := s.region
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checkOpen() != nil {
		return 0
	}
	return r.latches.GetIdleID()
}
