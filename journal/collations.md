# Weights of the Unicode and GBK collations

## Problem

A pushed-down comparison on a `unicode_ci`, `0900_ai_ci` or GBK column failed. The weights must equal TiKV's for every code point, because TiDB stores sort keys in indexes and statistics.

## Options

| Option | Result |
|---|---|
| `golang.org/x/text/collate` | Has a different Unicode version from both |
| Import Vitess's collations | Adds 2.5 MB of tables and its gRPC dependencies to the adapter |
| Generate run-length tables through Vitess, in a separate module (chosen) | 136 KB of text |

Each source was compared with TiKV's tables for all 1,112,064 code points.

| Collation | Source | Differences |
|---|---|---|
| `unicode_ci` | Vitess | U+FFFF, which TiKV weighs as unassigned |
| `0900_ai_ci` | Vitess | 880, all from U+2CEA1, where TiKV's table ends. It weighs later code points as unassigned and panics at that one. |
| `gbk_bin` | `x/text` | none |
| `gb18030_bin` | `x/text` | 2,069, nearly all in the private use area; listed as exceptions |
| `gbk_chinese_ci`, `gb18030_chinese_ci` | TiKV's tables, because neither library has them | none |

Ending each table where TiKV's does removes the differences of the first two. Reading TiKV's `LIKE` again also corrected `general_ci` with two binary or `latin1` arguments: a byte above ASCII matches every byte, not only another such byte.
