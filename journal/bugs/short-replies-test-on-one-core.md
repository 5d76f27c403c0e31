# The test of unread short replies failed on one core

- **Found by:** an independent tester (a model).
- **Symptom:** `TestConnectionWithUnreadShortRepliesIsPausedUntilItReads` got no refusal in 6 of 6 runs with `-race` on one core.
- **Cause:** The client sent its rounds of gets without waiting for the adapter. Replies to concurrent gets can share a message above 1 KiB, which is not charged as a short reply.
- **Fix:** Each round waits until the adapter has finished its gets. The limits and assertions are unchanged.
- **Cost:** None on two cores; with `-race` on one the test takes about a minute.
