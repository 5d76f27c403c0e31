# A split among raw keys above 8,800 bytes differs from TiKV (open)

- **Found by** replay against TiKV. With a split key that shares 8,192 bytes with such a key, the split is refused, or a later atomic raw write of the key fails.
- **Cause.** The store takes keys of 10,000 bytes, so a longer one is stored under its first 8,823 bytes and a digest. A longer region bound can put that stored key in another region than the whole key, and only a region's owner may write its store keys.
- **Considered, not built.** No mapping to bounded keys keeps the order of unbounded ones, so no other digest helps. Letting the whole key's owner write the stored key breaks the rule that logs, caches and range deletions are divided by stored key. Narrowing the refusal from 8,192 to 8,823 shared bytes only moves the threshold. A trie of key parts works, and changes every table.
- **Effect.** Both cases are errors, and lose nothing. A missing rollback record belongs to a key that no transaction can lock.
- **Test.** `TestSplitAmongLongRawKeysSucceeds`, an expected failure.
