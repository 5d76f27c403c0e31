# The return from an offline move omitted rows

- **Found by** an independent tester (a model). `follow` was stopped, the application started on the target, and a last forward `copy` ran. The reverse `copy` exited with 0 without the application's first 100 rows.
- **Cause.** After a stopped `follow`, `copy` cannot tell other clients' writes from the migration's. The reversal trusted its sync point.
- **Fix.** The state records such a takeover. A reversal without a cut-over then compares all keys at the sync point, and after a difference accepts only `copy --repair`.
- **Cost.** That comparison.
- **Test.** `TestOfflineReturnKeepsRowsThatPrecedeTheLastCopy`.
