# The next run at full size

**Questions,** written before any machine is started. One machine cannot answer them: 300 million rows take over 200 GB in three copies, and loopback has neither the round trips nor the packet costs that [limited the last run](last-run-at-full-size.md).

1. What do format 4's sentinels and the per-transaction expiry rule cost at 15,000 transactions a second? [The table of where the time goes](full-size-after-the-redesigns.md) precedes both.
2. What causes the backlogs of up to 14 s at a constant rate? The last run traced only the one after a failover.
3. At 30,000 offered, does any transaction still fail, now that finishing work passes new work?
4. After a power loss of the placement members and an adapter together, is any acknowledged lock or commit lost? No run has dropped the witnesses' unsynced writes on a real disk.

**The smallest cluster** is the last run's: 8 adapters of 8 cores, 3 placement members of 4, 3 logs of 3, 1 stateless machine of 5, 19 storage machines of 2 for their disks, and 10 load machines of 6. That is 188 cores.

| Step | Minutes, from the last run |
|---|--:|
| Start, and an import with a pause of 2.5 minutes after its first 5 GB | 20 |
| 15,000 a second with samples, and a lost adapter | 30 |
| 30,000 a second, with warm caches | 5 |
| Lost adapter, log and storage machines, and the power loss, beside the history checker | 12 |
| The check of all rows | 7 |

That is about 230 core-hours. [Sizing](../docs/operators/sizing.md#method) has the commands.

**Mistakes of the last run to avoid.**

- Copy the history checker's binary to the load machines before the faults.
- Compare two builds with equally warm caches.
- Keep a spare log machine.
- Look at steal time first, and replace a starved machine before the import.
