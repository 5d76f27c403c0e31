# A token request of NaN starved a resource group

- **Found by** an independent tester (a model). With 2,000 groups in one front end, a few kept failing statements with `exceeded resource group quota limitation`.
- **Cause.** PD's client can compute a new group's average demand as 0/0, and then requests NaN tokens for as long as it uses the group. Placement granted none. PD's source grants what the bucket holds.
- **Fix.** NaN counts as one second of the group's rate. In two runs with 14 and 6 such groups, no request failed.
- **Not changed.** At a load average of 150, some statements also failed because a token request took over 1 s, or the client requested too little.
- **Test.** `TestDemandOfNaNGetsTheFillRate`.
