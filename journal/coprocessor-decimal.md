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

## Comparison with TiKV

Of about 210 cases in TiKV's tests, two differ, and `decimal/testdata/tikv.txt` lists them.

The first version counted an operand's words from its value and cut a product to its display scale. Both were wrong. TiKV counts words from the operand's storage, which can include leading zeros, and a product keeps hidden digits that later operations read. A value now carries both.

TiKV's long multiplication carries at most 1 from a sum of three words, which can need 2. For example, 0.9449994949² leaves a word of ten digits. The products here come from exact integer arithmetic, so the comparison test predicts the lost carry and accepts a difference only then.
