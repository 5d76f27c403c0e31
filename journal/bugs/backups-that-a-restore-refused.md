# A backup wrote files that a restore refused

- **Found by** an independent tester (a model), from the code.
- **Index.** Each block can add a whole key to the index. The writer allowed 129 MiB and the reader 32 MiB, which about 4,200 blocks with keys of 7,000 bytes can exceed. A file now ends when an index reaches 2 MiB, which also keeps it within a restore's memory for an open file. The cost is more files for long keys. `TestLongKeysEndAFileBeforeItsIndexIsTooLarge` reads them with a limit of 3 MiB. Its first keys all shared one long prefix, which the index stores rarely, so it passed without the fix.
- **Long raw keys.** An atomic raw write stores keys above 8,192 bytes, and one such key made its file unrestorable, because an ingest stored every row under its own key. It now shortens and attaches the key as a raw write does, and its gate covers the digests. `TestLongRawKeysAreRestored` has keys of up to 60,000 bytes. A key of 64 KiB or more fails the backup itself.
- **Unchanged.** A value above 32 MiB needs `--max-entry-mib` on the restoring cluster.
