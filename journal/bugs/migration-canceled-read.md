# A canceled read of `migrate` was retried

- **Found by** the maintainers, after [reads were bounded](migration-page-memory.md).
- **Symptom.** A scan that was canceled went on for about 40 s.
- **Cause.** client-go's scanner has no context. It took the canceled request for a transport error, and retried it until its backoff was exhausted.
- **Fix.** The scanner gets a key error, which it does not retry. No cost.
- **Test.** `TestCanceledScanIsNotRetried`.
