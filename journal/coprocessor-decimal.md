# Decimal arithmetic

## Problem

Results must equal TiKV's digit for digit, including the count of fraction digits, and `SUM` must not allocate per row.

## Options

| Option | Assessment |
|---|---|
| A library on `math/big`, such as apd or shopspring/decimal | Not tried. They round to significant digits or to a given scale, whereas MySQL truncates in words of nine digits, so the rules would have to be written on top in any case. |
| Nine base-10⁹ words, as in MySQL and TiKV | Exact by construction, but it would be a translation of their code, with word loops on every addition. |
| A 128-bit coefficient and a scale, with `math/big` above 38 digits | Chosen. MySQL's behaviour reduces to a few rules about word counts. |

A 64-bit coefficient would have been simpler, but `SUM` of `BIGINT` leaves it quickly, and each further row would then allocate.

## The rules

- A value has at most nine words, with the point on a word boundary.
- A quotient has whole fraction words and is truncated. A separate display scale holds what SQL shows.
- A product that does not fit drops fraction words from its operands before multiplying. The result therefore depends on the order of the operands, and TiKV's tests fix both orders.
- Operands that cancel give a zero without stored fraction digits.

## Comparison with TiKV's tests

Of about 210 cases, three differ, and `decimal/testdata/tikv.txt` lists them. One expects a remainder larger than its divisor; the value here agrees with exact integer arithmetic. One ignores an overflow status. One reports an exact zero as truncated, a status that SQL multiplication ignores.

TiKV counts an operand's words from its storage, which can include leading zeros. Here they are counted from the value. The two can differ only when a result needs more than eight of the nine words.
