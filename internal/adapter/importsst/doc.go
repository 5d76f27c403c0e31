package importsst

// # Cost
//
// The cost of an ingest depends on its rows:
//
//   - Puts of up to --inline-value-bytes (4 KiB). Staged as: Runs of 8 MB. The ingest: Commits only a
//     manifest for each run whose span has no rows. It copies the other runs, and a file below 64 KB. Rows of
//     up to about 200 bytes with new keys go to the tables in bulk, and the others through the commit log.
//   - Longer values, Deletes, a key's further versions, raw rows. Staged as: Compressed frames. The ingest:
//     Copies them, so they are written twice.
//
// # Tests
//
//	go test ./internal/adapter/importsst ./internal/format/upload
//	go test ./internal/adapter/engine -run 'Ingest|Attached|StagedRun'
//	go test ./test/reference -run ImportAnswers                   # against TiKV's recorded answers
//	go test ./test/reference -run ImportRecording -record-import  # records them; needs tikv-server on PATH
//	KVBRIDGE_JAVA_TEST=1 go test ./test/javaclient                # needs java and mvn
//
// # Limits
//
//   - Key; value; keys and values of a file. Limit: 8,192 bytes; 128 MiB; 2 GiB. Past it: InvalidArgument,
//     and nothing stays staged.
//   - Write streams of an adapter. Limit: 512, of which one connection gets a share. Each holds about 1 MiB
//     besides its current message. Past it: ResourceNotEnough.
//   - Data on its way to the store. Limit: 64 MiB for staging and 8 MiB for ingests, or one larger row. Past
//     it: The stream or the ingest waits.
//   - Ingests of an adapter. Limit: 4 at a time. Past it: They wait, and block no keys meanwhile.
//   - Metas of one MultiIngest. Limit: 256. Past it: A region error with only a message.
//   - Life of a file that is not ingested. Limit: 1 hour from its start, or 1 minute once its region's epoch
//     has changed. An incomplete one goes with its stream or its adapter. Past it: It is removed, and its
//     ingest gets StaleCommand.
