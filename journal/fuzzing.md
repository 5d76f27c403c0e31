# Fuzzing

## Problem

A decoder can be correct while the code behind it panics on a request that decodes. So beside one target for each decoder, three targets send requests to a running node. They fill in a valid region or cluster ID first; otherwise nearly every input would end at that check. The adapter recovers from a panic in a command, so its target watches the log for one.

## What went wrong

The first run reported `FuzzDispatch` as passed although its seeds had used up all 30 s. The script now fails a target that has executed no input.

## First full run

`scripts/fuzz.sh` on a shared 32-core machine with a load average of 100 to 300, hence the low counts. No target failed. The targets with a running node manage about 100 inputs a second there and deserve hours on an idle machine.

| Package | Target | Time | Inputs |
|---|---|---|---|
| admin | FuzzKeyText | 30 s | 40,778 |
| configfile | FuzzApply | 30 s | 218,316 |
| coprocessor | FuzzRequest | 6 min | 104,185 |
| coprocessor/codec | FuzzIndexEntry | 30 s | 78,897 |
| coprocessor/codec | FuzzTableRow | 30 s | 71,512 |
| coprocessor/decimal | FuzzDecodeAndParse | 30 s | 59,746 |
| coprocessor/expression | FuzzCastString | 30 s | 31,129 |
| datadir | FuzzParseFormat | 30 s | 404,425 |
| kv/fdb | FuzzDecodeHealth | 30 s | 142,555 |
| kv/fdb | FuzzParseClusterFile | 30 s | 159,847 |
| mvcc | FuzzDecodeHead | 30 s | 409,240 |
| mvcc | FuzzDecodeHistoryPair | 30 s | 266,420 |
| mvcc | FuzzDecodeIntent | 30 s | 307,642 |
| mvcc | FuzzDecodeLock | 30 s | 216,321 |
| placement | FuzzGRPC | 6 min | 37,858 |
| placement | FuzzHTTP | 6 min | 44,237 |
| placement/record | FuzzDecode | 30 s | 191,106 |
| placement/rules | FuzzSetRules | 30 s | 132,613 |
| region | FuzzDecodeDelta | 30 s | 75,618 |
| region | FuzzDecodeKey | 30 s | 77,100 |
| server | FuzzDispatch | 6 min | 27,413 |
| standin/log | FuzzVisitRecord | 30 s | 51,749 |
| standin/protocol | FuzzCheckpoint | 30 s | 181,012 |
| standin/protocol | FuzzCommitRequest | 30 s | 133,353 |
| standin/protocol | FuzzReadRequest | 30 s | 160,263 |
| standin/protocol | FuzzResult | 30 s | 178,818 |
| standin/protocol | FuzzStageRequest | 30 s | 197,268 |
| standin/wal | FuzzDecodeSegment | 30 s | 105,211 |
| standin/wire | FuzzReadFrame | 30 s | 70,694 |
| storeconn | FuzzDecodeMarker | 30 s | 65,868 |
| trace | FuzzParse | 30 s | 21,770 |
| transport | FuzzScanFrames | 30 s | 74,285 |
| workload/measure | FuzzParseReport | 30 s | 380,272 |
| workload/table | FuzzDecode | 30 s | 130,860 |
