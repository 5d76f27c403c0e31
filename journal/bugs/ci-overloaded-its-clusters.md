# CI overloaded the clusters of its own tests

- **Found by** repeated runs of the suite beside other load. At a load average of 500 on 32 cores, two tests of `test/operations` got "requested pd is not leader of cluster". Earlier, seven tests of `importsst` failed in the race stage beside 15 more copies of that package; their log shows lost leases and failovers.
- **Cause.** `go test` runs one parallel test for each core in every package, and each such test starts a cluster with leases in real time. `test/operations` started 26 clusters at once. The stage of the injected bugs, which runs up to 64 builds at normal priority, could coincide with that and with the upgrade tests.
- **Fix.** Each package runs at most 8 parallel tests, as on FoundationDB already. The tests and the upgrade run only beside the simulation, which has a low priority. No test, lease or timeout has changed.
- **Measured,** once each on a busy machine: 31 tests of `test/operations` took 42 s with 8 at a time and 44 s with 32, and the machine's peak of runnable threads was 199 and 579. Both runs passed.
- **Cost.** The injected bugs start after the upgrade tests, which should add about 4 minutes.
- **Wrong guess.** That parallel clusters use up the 54 port blocks outside the ephemeral range. The packages under `test/` held at most 28.
