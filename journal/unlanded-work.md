# Keeping the work that CI had refused

**Problem.** CI refused the two submissions after c1be3fea, one for a lint cache that checkouts shared and one for [a flaky test of the balancer](bugs/balancer-tolerates-saturation.md). The checkout still had their result, without its commits: change data, BR's backup service, restore to a timestamp, migration at scale, a new overload control and the reorganized manual.

**Options.** Going on from c1be3fea would have meant redoing its bug fixes from two closing notes. Keeping it meant landing code that no tester had seen.

**Decision.** It is kept, as commit 8c913537. Commit hashes in its journal entries name commits that no longer exist. Three independent testers (models) listed its promises and tested it first.

**What keeping it cost.**

- It had changed stored forms and protocols as if format 3 were unreleased, and replaced the test archive of that format. c1be3fea is released as 0.5.0, so those forms now need format 4.
- Its changelog described both as one release, and was divided.

**CI.** `.ci/run` now unsets the variables that select a binary, a store or a case, uses no cached test result, and reserves its ports. The tests of TiKV had their own port blocks, which overlapped one of the launcher's, so all tests now use the launcher's reservation.

**Tests that failed by chance.** Whole runs of the suite beside other load found port races, two expected failures that sometimes passed, and two tests that assumed an order of streams. The last of them failed [only with the race detector](bugs/stalled-streams-read-in-order.md), and so did a test that read the table of downloads without its mutex. Repeat a new concurrent test with `-race` too. One race run of `importsst` also failed in a pause of its whole process for 30 s, at a load average above 200.
