# The safe timestamp and stale reads

## Problem

Each adapter reported the least safe timestamp of its *open* regions. A region that had just moved had none, and was skipped. With an
async prewrite left at `min_commit_ts` C, `GetStoreSafeTS` and `min-resolved-ts` rose up to 33 s above C and then fell. client-go keeps
the highest value that it has seen for each store, so one wrong answer lasts. Followers reported 0, and regions beyond the first 2,000
idle ones were never looked at.

Stale reads had two defects. On the owner they left `max_ts` alone, as TiKV's leader does, so a delayed one-phase commit could land below
a timestamp that had been read. Through a follower they raised `max_ts` up to 60 s ahead, so a later commit was invisible at a fresh timestamp.

## Options for the safe timestamp

| Option | Outcome |
|---|---|
| Count a region without a value as 0 | Not built. The value would fall at each move, and a region that moves between placement's calls to two adapters is still missed. |
| Hand the value over in the region's record | Not built. A crash hands nothing over, and followers need a protocol of their own. |
| One scan of the store's lock key space | Not built. It misses writes in flight, and any lock that only an owner's log holds. |
| Accept a round of reports only if no region moved during it | Not built. With a move every second, hardly any round qualifies. |
| Stored reports, and a bound kept for each moved key range (chosen) | A move delays the value by one round. |

"Nothing commits at or below T in these keys" stays true for ever, so a report needs no fence and two aggregators cannot conflict. A report
names its keys by a topology sequence number, and covers a region if the region's `OwnerSequence` is not above that. The result is one
stored number, so it also survives restarts and placement failovers without decreasing.

The costs: one small store commit a second for each adapter and up to two for the aggregator; every region is opened, at 2,000 a second and
100 for each store read; a request for a key range gets the whole cluster's value; and the value lags by 1 to 2 s instead of 1 s. TiKV
advances its own every 20 s. An adapter of the previous version writes no report, so the value is 0 until all owners are upgraded.

A scan used to give up at 16,384 locks, which every pipelined transaction exceeds. It now continues if the locks seen so far allow an
advance of 5 s, and the next round pauses for four times the time that this took.

## A value for each region

One value for the cluster differed from TiKV, whose answer covers only the request's range.

| Option | Outcome |
|---|---|
| Ask the owners of the range at each request | Not built. A follower's stale read would need a call, and a dead owner would stall every request. |
| Store a value for every region | Not built. It writes megabytes a second at 80,000 regions. |
| List only the regions that locks hold back, by their bounds, up to 16 KiB (chosen) | Bounds stay valid across a split, where region IDs would give the new part too high a value. |

A moved region falls back to the cluster's value until its new owner reports, so each adapter remembers the highest value that it has given.

## Stale reads

Serving stale reads only up to the safe timestamp would refuse the most recent second or two, and everything behind one old lock. A
stale read now raises `max_ts` like any other, if placement has issued its timestamp, and gets `DataIsNotReady` otherwise. That check
costs a request to placement only for a timestamp from the last 200 ms.

That still holds for the owner. A follower now refuses above its region's safe timestamp, as TiKV's does. client-go then asks the owner, which costs the same round trip as forwarding did.
