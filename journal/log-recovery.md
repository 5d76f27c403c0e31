# Old and empty disks in the stand-in's log

**Problem.** Raft assumes that a disk never forgets. A node restored from an old disk can vote twice in a term, or elect a leader that lacks entries which the node once acknowledged. It cannot tell that its disk is old, so every start has to assume it.

**Options.**

| Option | Verdict |
|---|---|
| Rejoin under a new Raft ID through a configuration change | Needs a quorum, so it fails when all three nodes restart. |
| Copy the newest peer's log before starting Raft | A second replication path, with its own crash states. |
| Ask both peers, then only *vote as if* the newest log had been copied | Chosen. Raft does the copying. Acknowledgements need no restriction, because they describe what the node really has. |

The same rule makes replacing a member trivial: the new node takes over the Raft ID and is a node with an empty disk. Membership lives in a file outside the log, so it can change without a quorum.

**Cost.** A node that restarts while another is down stays out. That is the price of not trusting one's own disk.

**What went wrong.**

- Raft never lowers a follower's match index within a term, and panics on the follower when a heartbeat names a commit index beyond its log. A leader that sees a peer return with less than it acknowledged now starts a new term.
- That was not enough. About one run in five of the whole suite still panicked. The likely sequence: an isolated leader had already stepped down, so it started no new term, and its queued heartbeat arrived after the peer had rejoined. A follower now uses a heartbeat's commit index only if its entry at that index has the leader's term.
- The end-to-end old-disk test cannot reach the voting rule, because a node that cannot reach both peers never gets that far. The rule has its own tests against scripted peers.

**Checked by removal.** Each of these makes a test fail: no voting floor, campaigning below the floor, keeping the vote in the highest term, no new term after lost acknowledgements, no fsync, and read versions without a quorum.
