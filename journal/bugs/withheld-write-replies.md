# Replies of writes were withheld on a full link

- **Found by:** An independent tester (a model).
- **Symptom:** Beside scans that filled a link, transactions took 34 s and scans under 2 s.
- **Cause:** The goroutine that found no send in progress sent until no response was left. If that was `finishPending`, nothing answered the durable writes meanwhile.
- **Fix:** A caller sends once and hands the rest to a worker.
- **Cost:** One goroutine wake-up when responses arrive during a send.
- **Tests:** `TestFlushReturnsWhileOtherResponsesKeepArriving`.
