package engine

// IsLoaded reports whether Load would return at once.
func (r *Range) IsLoaded() bool {
	return r.isLoaded.Load()
}
