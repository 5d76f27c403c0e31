# A failed read of chunks left zeros in a value

**Symptom.** In the simulation the change feed sent an old value of the right length that was all zeros: seed 139, in 4 of 200 runs.

**Cause.** The loader of chunked values gave a value its buffer before the store had answered, and a value with a buffer of its length counts as loaded. Its comment said to discard the values after an error, and every caller but one did. A commit runs the request of the lock's next holder in its own write, and continues if that request's read fails. The commit then reported the previous version to the change feed, with the empty buffer.

**Fix.** A value gets its content only once that is complete. Stored data was never affected, because a record stores only the handle of its chunks. No release had old values in its feed.
