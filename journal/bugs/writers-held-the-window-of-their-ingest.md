# Writes that waited for an ingest held the window that it needed

- **Found by** an independent tester (a model), on FoundationDB. Eight bulk writers in its span lengthened an ingest from 6 s to 37 and 50 s.
- **Cause.** A bulk write kept its part of the window during its wait of 1 s at the ingest.
- **Fix.** It releases that part while it waits for an ingest or for its region to load, and then waits for its turn again.
- **Result.** The tester's script passed before the fix too, because ingests had become faster: 1.2 s beside the writers and 4.1 s with them in its span. After it they took 3.2 and 3.4 s. Each is one run on a busy machine.
- **Test.** `TestWriteThatWaitsForIngestLeavesItTheWindow`.
