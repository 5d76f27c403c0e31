# Disk space of storage nodes

Two 24 GB disks filled in a [run on separate machines](separate-machines.md), and repair then began to fill the rest. Nothing measured free space.

## Measuring

The guess was that Pebble's `DiskSpaceUsage` omits blob files. It is half right: v2.1.7 adds `BlobFiles.Local.LiveSize`, but starts that counter at zero in `Open`. After a restart, a node with 2 MB of values reported 9,009 bytes. It also never sees the staging segments. The node now sums its files, at most once a second and in at most 0.2% of the time, and calls `statfs` every 100 ms.

## The reserve

| Option | Verdict |
|---|---|
| A percentage of the disk, as FoundationDB's 5% | 1.2 GB of 24 GB is less than one level 0 compaction (2 to 4 GB). It would also refuse a demo on a laptop with 40 GB free of 1 TB. |
| A constant of several GB | Refuses small test machines, whose nodes hold nearly nothing. |
| Two memtables and a sixth of the node's files, at most 8 GiB | Chosen. A compaction cannot be larger than the data. On 24 GB it leaves 3.6 GB at the refusal and stops copies at two thirds. |

The ratios come from the sizes seen in that run. They were tested in simulation and with an injected free space, not by filling such disks again. On a real cluster with one node on a 200 MiB tmpfs, all 12 processes started, a prewrite waited for 40 s, and it completed once the file system was enlarged. With all nodes on that one file system, placement could not restart, because etcd preallocates its log files.

## Limiting commits

| Option | Verdict |
|---|---|
| The existing back-pressure level | It also refuses read versions, so reads would stop. |
| Refusal at one threshold | A compaction that takes space for a minute would turn all writes off and on. |
| A token bucket whose rate is the space above the reserve in 5 minutes | Chosen. The space decays exponentially, and small commits pass for a long time. |
| An exemption for commits that only clear | Not built. Each commit of an adapter also sets a marker and groups unrelated commands, and its slots retry a refused commit until it is applied, so a deletion would wait behind them anyway. |

## Placement

A target must keep three reserves after twice the bytes of all its running copies. A node drains below 2.5 reserves, so a drained shard does not return. The drain is paced, because Pebble frees the space of a dropped shard minutes later and a fast one would empty the node. A repair without a target leaves the shard on two replicas, which is better than stopping a second node.
