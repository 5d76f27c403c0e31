# A large reply to a gzip client closed its connection

- **Found by:** An independent tester (a model).
- **Symptom:** A scan of 128 MiB with `grpc-compression-type = "gzip"` never arrived.
- **Cause:** gRPC compressed the reply with the request's compressor. No byte was sent meanwhile, which counted as a client that does not read. A slow encoding could do the same.
- **Fix:** Replies are uncompressed, which is TiKV's default. A period in which a large reply was encoded is no stall.
- **Cost:** Clients with gzip receive more bytes.
- **Tests:** `TestRepliesToCompressedRequestsAreUncompressed`, `TestTimeSpentEncodingIsNoStall`.
