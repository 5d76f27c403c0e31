# One flipped bit in placement.json erased etcd writes

- **Found by** an independent tester (a model). A raised generation made an outdated log outrank the two complete ones, which were then deleted.
- **Cause.** The manifest had no checksum, and the generation ranks first.
- **Fix.** The manifest has a checksum, in a field that earlier releases ignore and drop. Without one, its generation is compared with the store's member list. A corrupt manifest counts as a lost disk; the replicas beside it stay until a verified copy replaces them.
- **Test.** `TestCorruptManifestDoesNotOutrankNewerLogs`.
