# A fair waiter that failed woke nobody

**Found by** an independent tester (a model), also on TiKV v8.5.8. An insert of an existing row and then an update waited fairly for it. After the release the insert got `already_exist`, and the row stayed free for 0.9 s. A younger transaction could overtake the update, and the former holder got a deadlock error without a cycle when it asked for one of the update's rows.

## Cause

A release ran only the head's request, and only a normal waiter started the timer that wakes the others. The queue also kept naming the releaser as its holder, so the detector's confirmation accepted that edge.

## Fix

- The release runs the next waiter's request in the same write while the key is free. That also covers `lock_only_if_exists` on a missing row.
- After 64 such requests, and whenever a waiter runs its own request or is canceled, that waiter wakes the next one if the key is still free.
- A queue whose key is free confirms no edge. This also removes the same false deadlock from the 20 ms after a normal waiter's wake-up, which the report did not name.

## Tests

`TestFairWaiterThatEndsWithoutLockWakesTheNext`, with 1 and 192 failing waiters, and `TestWaiterOfFreeKeyClosesNoCycle`. The model has the rule from another author.

## Cost

It differs from TiKV. `GetLockWaitInfo` reports `wait_for_txn` 0 while a key is free. Beyond 64 failing waiters a newcomer can take the key first.
