// Package backup serves TiKV's Backup service, which copies the adapter's regions to SST files
// in external storage. ImportSST's Download restores them. See docs/reference/backup-service.md.
//
// # Limits of backups and downloads
//
//   - Regions that an adapter backs up at a time. Limit: 4, with about 48 MiB each. Past it: They wait.
//   - Keys and values of one pair of files. Limit: 384 MiB, or an index of 2 MiB. Past it: The region gets
//     further files.
//   - A raw backup's read while it excludes writes. Limit: 4 s, and 64 MiB ahead of its upload. Past it: The
//     rest of the region is another snapshot.
//   - Tasks with a speed limit for downloads. Limit: 1,024. Past it: An error.
//   - Files that an adapter reads at a time. Limit: 16 for Download, or 5 pairs for ingests, in about 96 MiB.
//     Past it: They wait.
//   - Downloads that wait for their ingest. Limit: About 8,000 on each adapter, for an hour, until it
//     restarts. Past it: The oldest are dropped, and their ingest gets StaleCommand.
//   - A restored value. Limit: 32 MiB, or --max-entry-mib if that is more. Past it: An error. The limits of
//     an import apply too.
//   - One S3 request. Limit: 3 attempts of 1 minute, and 3 requests for a body that ends early. Past it: An
//     error, which is retryable in a restore.
//
// # Tests
//
//	go test ./internal/adapter/backup ./internal/adapter/externalstorage   # S3 is SeaweedFS if weed is on PATH, or else a mock
//	go test ./test/reference -run ImportAnswers                            # against TiKV's recorded answers
//	go test ./test/reference -run EachEngineRestores                       # needs tikv-server on PATH
//	go test -tags fdb ./test/foundationdb -run BackupsOfFreight            # needs FDB_CLUSTER_FILE
package backup
