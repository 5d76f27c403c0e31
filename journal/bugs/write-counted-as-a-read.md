# A write at the end of a report period was counted as a read

- **Found by** repeated runs of the suite beside other load. `TestRegionStopsBeingHotAfterItsWrites`, which only writes, once saw 0.26 reads a second. It then passed 600 of 600 runs alone.
- **Cause.** A region counted all requests and its writes, and reported the difference as reads. The end of a period could fall between a write's two increments. Virtual time makes that likelier, because the writer and the reporter wake at the same instant.
- **Fix.** Reads and writes have one counter each, and the requests are their sum. A write needs one atomic addition less.
- **Test.** `TestWritesBesideTheEndOfAPeriodAreNotCountedAsReads`. It needs two cores to fail without the fix.
