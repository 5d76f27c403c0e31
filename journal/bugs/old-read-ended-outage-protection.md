# One old read during a placement outage let live transactions expire

- **Found by** an independent tester (a model), on FoundationDB. Placement paused for 40 s, and a snapshot from before read a locked row after 17 s. Readers then rolled back 6 to 8 of 8 transactions.
- **Cause.** An adapter without a timestamp for 16 s took any status check for proof that clients get timestamps, and ran the watermark on its own clock.
- **Fix.** The check's `current_ts` must be at least 8 s above the adapter's latest timestamp. All 8 commit.
- **Test.** `TestCheckWithOldTimestampKeepsOutageProtection`.
