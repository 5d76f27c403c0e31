# Two limits of a downgrade to c28cc45

- **Found by** an independent tester (a model).
- **Long raw keys.** On a copy that was restored under a prefix of another length, c28cc45 misses raw keys above 8,800 bytes, because it lacks [that fix](long-keys-under-another-prefix.md).
- **Host names.** An adapter that [registered by host name](advertised-host-name.md) gets a second entry, because c28cc45 advertises its IP address unless `--advertise` is set.
- **Fixes and tests.** See [long keys](downgrade-hid-long-keys.md) and [host names](downgrade-duplicates-an-adapter.md).
