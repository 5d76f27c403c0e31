# Compressed requests exhausted an adapter's memory

- **Found by:** a developer (a model), by reading.
- **Symptom:** 64 concurrent gzip requests that each expand to 64 MiB ended an adapter under a cap of 2.5 GiB.
- **Cause:** The receive budget counts bytes on the wire, and gRPC expands each message on its own goroutine.
- **Fix:** The registered gzip compressor reserves three times the length in the message's trailer before it expands, and enforces that length. The bytes of waiting messages are bounded too.
- **Cost:** Large compressed requests are expanded one at a time. A message of several gzip members is refused; grpc-go sends one.
- **Tests:** `TestAdapterStaysUnderAMemoryCapAtItsLimits`, `TestConcurrentExpansionsAndTheirQueueAreBounded`, `FuzzExpansionStaysWithinItsReservation`.
