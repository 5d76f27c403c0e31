# A command with very many keys never succeeded

**Found by** an independent tester (a model), on FoundationDB: a batch get of 130,000 rows got "store is unavailable" on every attempt.

**Cause.** All keys were read at one store version, and a read that outlasted the 5 s window was repeated whole.

**Fix.** The keys are read in parts, in order, each at its own version, and only a failed part is repeated. A lock stays in the part of its head. Reads that need one snapshot get it from the undo log.

**Cost.** One round trip for each 512 queries.

**Test.** `TestCommandsWithManyKeysOutlastTheVersionWindow`.
