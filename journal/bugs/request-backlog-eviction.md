# A burst of gets closed a reading client's connection

- **Found by:** An independent tester (a model), before the release.
- **Symptom:** 3,500 concurrent unary gets of a 33 KB row over a link of 100 Mbit/s failed with `Unavailable`.
- **Cause:** Replies below 64 KiB had begun to count for their connection. The client's window updates lay behind requests that the busy adapter had not read yet, so no bytes were sent, which counted as a stall. gRPC's buffer pool slowed the adapter further: it allocates 1 MiB for every reply above 32 KiB, 31 times the charge.
- **Fix:** A second in which requests were read defers the eviction, at most five times in a row. Replies use a pool with every power of two.
- **Failed attempt:** With the pool alone, 8,000 gets of 40 KB still lost the connection.
- **Cost:** A client that sends requests and reads no replies keeps its part of the budget up to 5 s longer.
- **Tests:** `TestReadingRequestsDefersEvictionForABoundedTime`, `TestBufferCapacityIsBelowTwiceItsCharge`.
