# Unread replies up to 1 KiB had no total bound

- **Found by:** a developer (a model), by reading.
- **Symptom:** Each of 32,768 streams could queue 64 KiB of short replies outside every budget.
- **Cause:** `mem.NewBuffer` reports the release only of buffers above 1 KiB.
- **Fix:** A short reply has a buffer that counts its own references, and a pool of its own. A connection at its share is not read until it takes replies. In the existing pools, the stall detector could have taken a healthy connection with short replies for a stalled one.
- **Cost:** One allocation and one cleanup for each short message; not measured.
- **Tests:** `TestConnectionWithUnreadShortRepliesIsPausedUntilItReads`, `TestEncodedRepliesUpTo1KiBAreCharged`.
