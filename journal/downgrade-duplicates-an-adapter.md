# A downgrade to c28cc45 duplicates an adapter with a host name

- **Found by** an independent tester (a model). Open.
- **Symptom.** An adapter that first registered under this release, with a host name in `--listen` and no `--advertise`, gets a second store ID. Its regions fail over and no data is lost; the first entry stays Disconnected until `kvbridge drain --remove`.
- **Cause.** c28cc45 advertises the listener's IP address, and finds its entry only by that exact text.
- **Why no fix.** That release reads no alias. Registering by IP address would undo [the fix for host names](advertised-host-name.md), and add an entry at each change of the address. Refusing through the binding's format would also stop the downgrades that set `--advertise`.
- **Test.** `TestDowngradeKeepsTheEntryOfAnAdapterWithAHostName` is an expected failure.
