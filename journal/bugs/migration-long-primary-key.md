# One long key stopped `copy`

- **Found by** an independent tester (a model). A key of 5,000 bytes before 3,000 small rows got `RaftEntryTooLarge` at every repeat. c28cc45 copied them.
- **Cause.** The fenced writer uses two-phase commit, so each of a batch's 2,048 locks holds its first key. The batch limit did not count that.
- **Fix.** A batch also ends at 512 KiB of primary keys. A write above the target's limit fails at once and names the setting.
- **Cost.** Smaller transactions after a key above 256 bytes.
- **Test.** `TestLongPrimaryKeyOfManySmallRowsIsCopied`.
