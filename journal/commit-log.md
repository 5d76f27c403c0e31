# The commit log

## Problem

On FoundationDB each command of 4bdd5e7 wrote its keys in place. A `freight` transaction was 9.5 mutations and 2.2 KB, and over 100 KB of page writes on three copies. Each read also waited for storage to apply the owner's latest commit.

## Design

A group commit writes one log record. An overlay holds what the tables lack, and a background sweep writes it in key order. The first plan had more parts than the result.

| Question | First plan | Built | Why |
|---|---|---|---|
| How does a successor find the logs of a region? | A chain of logs in the region's record | It reads every revoked log, copies the region's final values into its own, and writes an adoption key | Two logs then hold only equal values for a key, so they need no order. The topology does not change. The price is that a first load waits for every revoked log, related or not. |
| How does replay skip a region that has moved? | A start position in that chain | A checkpoint's last step logs a floor for its stream | The same floor halves what a successor copies. |
| How is a direct bulk write kept from being overwritten? | It logs its position | It goes through the log if the overlay has any of its keys | An import logs nothing. Released locks leave the overlay at once, so a set of their hashes stands in for them. |
| Does a split keep its overlay? | Yes | No: every transition checkpoints first | One overlay for each range, and a stream never spans two regions. It adds one commit to the pause. |
| May a scan outlive a move? | It merges the log or fails | It reads the bare tables, which checkpoints write in the order history, heads, locks | A long scan must not starve under a move every second. |
| How fast does the sweep run? | An even rate | The logged rate times the fourth power of the log's fill | The ratio of checkpointed to logged bytes depends on the traffic, so no fixed factor fits. |

Sequence numbers count bytes, so the log's length is a subtraction. Records are spread over 8 key ranges and compressed with MinLZ; S2 was the first choice and is deprecated.

A cache for range reads came almost free. The overlay holds every change since the last checkpoint, so a page of the tables stays valid until the next one.

## Races

`internal/adapter/engine/mutation_test.go` removes each rule and names the test that then fails. The frozen old binary is tested in `ops/upgrade` and by a rolling upgrade from the released binary.

## What was wrong

| Found by | Bug |
|---|---|
| The engine's property test | Reloading a spilled lock table read the bare tables. |
| The simulation, in 4 of 200 seeds | A read at the latest version saw an unpublished head, and looked for its history at an older version. A region's read versions now never decrease. |
| A second model's review, after 2,400 clean seeds | A paused read of a closed range cached an old head over its successor's new one, which could lose an update. |
| The same | Garbage collection removed a Delete before the archived Put below it; a concurrent read, and a checkpoint's order, could expose that Put too. |
| The same | A scan with spilled locks could use a cached page of another version. |
| The same | The change feed could omit a commit when its lock scan outlived a hand-over. |

The wrong guess was that a clean simulation meant much for races of a few instructions: virtual time does not preempt a goroutine between two memory operations.
