# The history checker refused a correct one-phase commit

**Found by** one run of the simulation, seed 9. It did not recur in 120 further runs. An adapter removed a stale primary lock, the next writer committed in one phase, and the round lasted another 5.8 s because a status check was deferred.

**Cause:** no client sees the adapter's own status check, so the checker adds one. It gave that check the latest possible `current_ts`, 4 s before the round's end. The model raises `max_ts` to it, and could then not produce the earlier commit timestamp. This was concluded from the record, and reproduced with a constructed history.

**Fix:** the checker may also apply the check at the lock's expiry, if that is earlier. That check removes no lock that the later one would keep. `TestAdaptersOwnCheckDoesNotRaiseMaxTSToTheEndOfTheRound` shows it.

**Cost:** up to twice as many optional commands in the search of a key with stale locks.
