# `identity reset` dialed a loopback address from another machine

- **Found by** the author of [the dial](reset-of-a-frozen-cluster.md) (a model), as a known limit.
- **Symptom.** The operator's own machine refused the connection, so a frozen node elsewhere counted as stopped.
- **Fix.** A loopback address proves a stop only if the store is on loopback too. Otherwise the command needs `--assume-stopped`.
- **Remains: a firewall's reset.** It is the same packet as a stopped node's. Trusting no refusal was rejected: every reset after a crash would need the flag, which would then be passed without a thought. No answer is wrong meanwhile, because the reset outwaits every lease and the nodes exit at their next store request.
- **Remains: `--assume-complete` admits partial data.** It exists for copies that kvbridge did not run, and [no record says which run wrote them](../restore-needs-proof.md). Running `check` in it would not prove the absence of a whole segment with its manifest, and would add hours to a planned switch. `restore --replace`, `--version` and `--allow-unrecorded` remove three reasons to use it.
- **Cost.** One more flag for a cluster on loopback whose store is not.
- **Test.** `TestResetDoesNotDialALoopbackAddressOfAnotherMachine`.
