// Package knownbug marks a test as an expected failure.
package knownbug

// Reporter is the part of testing.TB that Expect uses.
type Reporter interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Expect passes while the bug called name, an entry of docs/operators/known-issues.md, still shows.
// violation describes how the test saw the promise broken, and is nil if the promise held.
// A failure of the test's set-up must fail the test directly, not be passed as violation.
func Expect(t Reporter, name string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known bug %q no longer shows: make this a regular test and remove the entry from docs/operators/known-issues.md", name)
		return
	}
	t.Logf("known bug %q shows as expected: %v", name, violation)
}
