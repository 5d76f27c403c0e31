# Migration deleted rows with an empty value

Found by an independent tester (a model).

**Symptom.** `follow` deleted a row on the target when the source set it to an empty value.

**Cause.** client-go's `BatchGet` omits such a row, its scanner does after resolving a lock, and its `Set` refuses one.

**Fix.** An RPC interceptor replaces empty values by a random marker inside client-go, in both directions.

**Test.** `TestEmptyValuesAreCopied`.
