# An adapter alternated between two store IDs after a downgrade

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** An adapter with a host name in `--listen` got `--advertise` with a downgrade to c28cc45, and was upgraded again. Each restart then took one of two store IDs at random.
- **Cause.** c28cc45 [reads only the entry's IP address](downgrade-duplicates-an-adapter.md), so it added a second entry with the host name. Lookups by address iterated over a map.
- **Fix.** They select the highest store ID. The next registration leaves the older entry only its IP address.
- **Cost.** As after any change of an address, that entry stays Disconnected until `kvbridge drain --remove`.
- **Test.** `TestHostNameThatThePreviousReleaseRegisteredAgainHasOneStoreID`.
