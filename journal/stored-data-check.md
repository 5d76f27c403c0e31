# Checking the stored data quickly

## Problem

`kvbridge check` took 283 s for 39 million keys. Each page of 4,096 keys first probed all four tables to find its end, then read them again, and rescanned the staging and intent tables. The parts followed the largest table only, so one part held all the documents.

## Options

| Option | Result |
|---|---|
| More workers | Does not help the part with the documents |
| Check each table alone | A head and its chunks would come from different versions, and live commands would look like damage |
| Merge one cursor for each table at one version, and resume after the last whole key when it expires (chosen) | Reads each pair once, and needs no map of keys |

The parts now come from the split points of every table. The two changes were measured only together, alternately, on 4.2 million keys of 1.45 GiB with 20,000 documents. The machine's steal time was 19%.

| Version | Seconds | CPU seconds of the command |
|---|---|---|
| Before | 14.9, 13.3, 15.1 | 26.3, 25.7, 26.7 |
| After | 3.9, 2.2, 2.4 | 7.1, 6.5, 6.7 |
| After, 64 workers | 2.5 | 6.1 |

More than 16 workers gain nothing on three storage nodes. The store has no read of keys alone, so the chunks' bytes must all be transferred. Key ranges let several machines share that. Numbered parts (`--part 3/8`) would not work, because the store's split points are sampled and differ between two calls.
