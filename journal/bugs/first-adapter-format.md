# The first adapter wrote a format that placement could not read

- **Found by:** a model's upgrade run, and repeated by an independent tester (a model).
- **Symptom:** Under a placement member of format 1, every region lookup failed once a newer adapter was the first ever to register.
- **Cause:** The first registration always chose the adapter's own format.
- **Fix:** It takes the version of the store's format marker. A release below that version cannot start on the data, so every running node reads it.
- **Cost:** Such a cluster needs `kvbridge upgrade-format`, like any other of format 1.
- **Tests:** `TestFirstAdapterKeepsTheFormatOfTheStoresMarker`, `TestOnlyTheFirstRegistrationSetsTheInitialFormat`, `TestReadFormatMarkerReturnsTheStoredVersion`.
