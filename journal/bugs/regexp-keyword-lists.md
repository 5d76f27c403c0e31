# `REGEXP` with hundreds of alternatives never finished

- **Found by** an independent tester (a model). A filter with 500 numbers of 12 digits on 20 MB of text ran into the 60 s deadline. TiKV took 0.3 s.
- **Cause.** The lazy DFA cached about 480 states, and the pattern needs thousands. So nearly every character computed a transition, with one thread for each alternative.
- **Fix.** Alternatives share their common prefixes, without a change of priority. A full cache grows by up to 2 KiB for each instruction and 32 MiB in total, and the request reserves that memory first. That left lists of Chinese words slow, which have few common prefixes and many transitions. So a transition now takes its new threads from the initial state's cached one.
- **Result.** In one run each on FoundationDB, 500, 3,000 and 10,000 numbers took 0.5, 1.0 and 3.8 s; on TiKV 0.2, 0.6 and 1.1 s.
- **Open.** As many Chinese words on 10 MB took 0.8, 1.8 and 8.4 s, against at most 0.6 s on TiKV, so thousands still exceed the deadline in a large region. Each character has its own transition, and those overflow the cache (`TestTransitionsOfChineseKeywordListFitTheCache`, an expected failure). Evicting only those transitions did not help.
- **Cost.** That memory, for each call with a large pattern.
- **Tests.** `TestKeywordListComputesEachTransitionOnce`, `TestTransitionDoesNotRunTheInitialThreadsAgain`. `TestAlternativesWithCommonPrefixesKeepTheirPriority` checks the rewrite.
