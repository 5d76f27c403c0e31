# Forwarding clients reopened streams in a loop

- **Found by:** An independent tester (a model).
- **Symptom:** After an adapter's crash, a client with `enable-forwarding` opened thousands of streams a second.
- **Cause:** The proxy refused the stream at once, and client-go reopens a failed stream without backoff.
- **Fix:** The proxy finds and dials its target at the stream's first message. That also covers a target that is registered but unreachable.
- **Cost:** An idle stream does not show that its target is invalid.
- **Tests:** `TestForwardedStreamFailsOnlyAtItsFirstMessage`.
