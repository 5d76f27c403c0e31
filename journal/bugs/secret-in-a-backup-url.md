# A blob store's secret showed in process arguments

- **Found by** the author of `restore` (a model), as a known limit.
- **Cause.** The URL went to `fdbbackup` and `fdbrestore` as an argument, and FoundationDB stored it for the agents and printed it in its status.
- **Fix.** A URL with a secret is refused before any program starts. The secret belongs in `FDB_BLOB_CREDENTIALS`.
- **Rejected.** Moving the secret into a temporary file: it would stay in the command's own arguments, and the agents on other machines could not read the file.
- **Cost.** A script with such a URL must change.
- **Tests.** `TestBlobStoreRefusesASecretInTheURL`; on FoundationDB, `TestRestoreFromABlobStore`.
