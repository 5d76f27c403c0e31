# A downgrade to c28cc45 duplicated an adapter with a host name

- **Found by** an independent tester (a model).
- **Symptom.** An adapter that first registered under this release, with a host name in `--listen` and no `--advertise`, got a second store ID. The first entry stayed Disconnected.
- **Cause.** c28cc45 advertises the listener's IP address, and finds its entry only by that exact text.
- **Fix.** The record has the IP address in the field that c28cc45 reads, and the host name in a new one. An adapter also finds an entry that c28cc45 has rewritten without that field. A reused IP address stays in only one record. A certificate that lacks the IP address keeps the host name in the old field, since c28cc45 needs `--advertise` there anyway.
- **Cost.** Once c28cc45 has rewritten its record, an adapter is known by its IP address, as in that release. In a mixed cluster, an adapter of c28cc45 refuses to forward a request to the host name.
- **Tests.** `TestDowngradeKeepsTheEntryOfAnAdapterWithAHostName`, `TestReusedIPAddressStaysUniqueForThePreviousRelease`, `TestLegacyAddressIsTheCertifiedIPAddress`, `TestAdapterRegistersItsLegacyAddress`. On FoundationDB, a rolling downgrade of two adapters left two entries, and four without the fix.
