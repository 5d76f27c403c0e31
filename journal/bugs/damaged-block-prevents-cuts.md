# A damaged block fails the splits and range deletions in its segment (open)

- **Found by:** a developer (a model); shown on FoundationDB by an independent tester (a model).
- **Symptom:** A split or a range deletion with a bound inside the segment fails, also among intact rows. Other rows and regions are served, and checkpoints continue.
- **Cause:** `packer.Change.cutSegment` rewrites all rows of the segment, so it must read every block.
- **Lead:** A cut need not read the part that a deletion clears, which would let an operator remove the damaged rows. For the other cases, copy a damaged block unchanged into a run of its side, with its bounds from the index. Dropping it would turn an error into absent rows. No fix was tried.
- **Test:** `TestSegmentWithADamagedBlockCanBeCut`, an expected failure.
