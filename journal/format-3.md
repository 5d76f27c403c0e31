# Format 3, and one previous release

## Problem

955d00c changed stored records without raising the format, so that it could run beside c28cc45 and 4bdd5e7 and go back to them. Each fix then needed a second form for the old binaries: an adapter record with two addresses, a safe point bound for each adapter, a loop that finished their identity resets, a mode without the commit log, and two binding formats with rules for data of unknown origin. Two known bugs of long keys could not be fixed at all, because any fix stores something that c28cc45 misreads.

## Decision

A release runs beside the previous one only. It still opens all older data, in two stages.

| Stage | When | Does |
|---|---|---|
| Adoption | The first node's start, once | Excludes c28cc45 and 4bdd5e7, raises format 1 to 2, and converts what only their records said. 955d00c can still run. |
| Migration | `upgrade-format` | Excludes 955d00c, merges long bounds, rewrites long keys, and activates format 3 |

### Format 1

| Option | Why not, or why |
|---|---|
| Require 955d00c as an intermediate release | A user with a stopped cluster or an old backup would need a second binary. |
| Refuse until an offline `upgrade-format` | The command needs the members' formats, which they publish at their start, and on the stand-in the store starts with the cluster. |
| **Raise 1 to 2 at the first start** | Format 1 is valid data of format 2, so this changes three version bytes. The engine loses its mode without a log. |

### Seeing an old node

c28cc45 and 955d00c both register format 2, so that field cannot tell them apart. `min_uncollected_safe_point` could, but this release drops it whenever it rewrites a record. The heartbeat can: only 955d00c and later put a recovery period in its high bits. A heartbeat without one that advances during one revocation delay is a running old adapter; one that does not advance loses its fence in the adoption's transaction. Members have no heartbeat, so they are asked for a path that only 955d00c serves.

Excluding c28cc45 while admitting 955d00c needs a record that only the first refuses. The binding's format 2 is one, and `Qu` makes 955d00c keep it. It is checked only at a start, so a frozen node of c28cc45 can rejoin until format 3. I found no record that it rereads and 955d00c preserves.

### The safe point

c28cc45 collected the records at the safe point itself, so a transaction at that timestamp may have lost its rollback record. Raising the stored safe point by one would need no new state, but clients read that value. The adoption stores the bound once in `Rg` instead. The cost: 955d00c takes this release's adapter records, which lack its field, for those of c28cc45, and refuses a transaction exactly at the safe point. Writing a constant in that field would avoid it, and would also switch off 955d00c's protection for real data of c28cc45.

### Long keys

8,823 bytes is the longest shortened key whose staging key fits under a prefix of 32 bytes. Its digest starts at byte 8,791, so a bound of at most that length (a split key of 7,807 bytes) never separates a key from its stored form. TiKV accepts longer split keys; that is now a listed limit. Exact splits would need a region to own keys outside its bounds ([the prototype](bugs/split-among-long-keys.md)).

| Who moves the old forms | Why not, or why |
|---|---|
| The command, on a stopped cluster | Not an upgrade under load, and it would have to replay logs and stage large values itself. |
| The command, by `RawCompareAndSwap` | Does not cover rollback records, and is subject to the clients' limits. |
| Each adapter, by scanning its regions | Needs a running cluster even with nothing to move, and a protocol to learn that all have finished. |
| **The command scans, the owner rewrites** | The write takes the usual latches and log. A cluster without such keys needs no adapter. |

The scan skips the transactional heads, which are most of the data: a key of that length has only rollback records, and so a garbage marker.

My first plan switched the written form at the activation. A command that had taken its latches in one format could then encode its batch in the other, and drop the attached key. So this release always writes the new form, which is one of the five that 955d00c reads for a raw key. The price is that rollback records of such keys, which protect nothing, are not found across releases until the migration. The activation only shrinks the lookup from five forms to one, which is safe in the middle of a command.

Exclusion must precede the rewrite, and the activation must follow it, so the topology header has two versions during a migration.

The five-form lookup and `Qo` remain in `format2_keys.go` and `format2.go`, as do compact region records. They can go when a release no longer serves format 2. The rules that wrote `Qu` for data of unknown origin are deleted.

## What the tests found

- A topology change before the first registration, such as `AllocID`, stored the header as format 1. The new cluster then ran without a commit log until `upgrade-format`. It surfaced when adapters began to refuse format 1.
- A call to an adapter that had lost the store used up the whole retry period, so the migration failed although the region had failed over. Each call now has its own timeout.
- `migrate` recorded old adapters in three places. None was needed: such an adapter already leaves a comparison unverified, and the cut-over then compares all keys.

The migration's duration on a large store is not measured.
