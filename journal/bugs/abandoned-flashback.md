# No command reopened a region after an abandoned flashback

- **Found by** an independent tester (a model). A killed `replay` left a region marked, and garbage collection and `locks` then failed for the whole cluster.
- **Cause.** As in TiKV, only the flashback's second request clears the mark, and no tool sent it.
- **Fix.** The error of `locks` names the region and the remedy, `locks --resolve --abort-flashback REGION_ID`, which sends that request with a version that restores nothing.
- **Rejected.** An expiry, or an abort by every `--resolve`: a flashback has no heartbeat, so either could reopen a half-restored region under a live client.
- **Test.** `TestLocksAbortsAnAbandonedFlashback`.
