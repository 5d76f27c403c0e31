# Evaluating all of TiKV's functions

## Problem

TiDB pushes down whatever TiKV evaluates. With 331 of 500 signatures missing, common queries failed until a blacklist was loaded.

## Libraries

| Need | Option | Result |
|---|---|---|
| Regular expressions | Go's `regexp` | Its `\w`, `\d` and `\b` are ASCII-only, it lacks class operators, and a match cannot be interrupted. Package `regex` has a parser for the dialect of Rust's library, a lazy DFA, and a Pike VM for positions. |
| Transcendental functions | Go's `math` | It does not round correctly, which the C library nearly always does. Package `realmath` computes in double-double arithmetic and differed in 92 of 280,000 cases. Its first `POW` took 168 ns and was the slowest filter beside TiKV; it now takes 50 ns. |
| JSON | `encoding/json` | Values are stored in TiDB's binary format, so package `binaryjson` works on that directly. |

## Comparison

Each request is generated from its family's name and a seed. So CI needs only a digest of each of TiKV's answers: 131 KB for about 31,000 requests. The cost is that a failure shows TiKV's answer only when TiKV runs.

Some inputs end the TiKV process. The test predicts them from the arguments and does not send them. It also accepts a wrong answer from TiKV only where a predicate on the request describes the defect.

The running TiKV showed mistakes that reading its source had not, for example:

- Errors in rows after a reached Limit were dropped. TiKV reports those of its whole batch, so a Limit now finishes the batch.
- In non-strict modes, a date with a zero part and a month above 12 was handled differently.

One apparent difference came from the test itself. `coprocessor.Response.Data` aliases the buffer that it is decoded from, and gRPC's default codec reuses that buffer.
