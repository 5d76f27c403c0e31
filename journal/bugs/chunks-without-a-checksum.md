# A changed byte of a chunk was returned as the row

- **Found by** an independent tester (a model), who changed one byte of a backup. The restore succeeded, `check` reported no problem, and one row was wrong.
- **Cause.** Runs have checksums, but a value above `--inline-value-bytes` is stored in chunks, which had none.
- **Fix.** From format 4, a value's reference has the CRC-32C of its content. Reads and `check` compare it.
- **Rejected.** A checksum in each chunk: the cache and the read-ahead would have to strip it, and it misses two exchanged chunks.
- **Remains.** Values that were written before format 4, and the excerpt in a head that is not packed yet.
- **Cost.** Up to 7 bytes in each reference, and one CRC for each write and load.
- **Test.** `TestChangedByteOfAChunkIsAnErrorFromFormat4`.
