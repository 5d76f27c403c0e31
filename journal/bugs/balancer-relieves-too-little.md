# The balancer sometimes relieved an adapter too little

- **Found by** a model that repeated the balancer's tests in virtual time. `TestAdapterWithQueueIsRelievedAlthoughAllServeTheSameRate` failed 28 of 1,613 runs, with 1,500 to 1,610 requests a second against 1,200 ± 300. The first step left about 1,450, so close to the tolerance that the second came after 5 s.
- **Causes,** from traces of the plans.
  1. The step's size followed the average of the queue, which was still rising.
  2. A split cut equal parts of the size that the emptiest receiver needed. The second part then fitted no receiver.
  3. A receiver's slack was computed from the source's target, which is half of its own here.
- **Fix.** A step is sized by the last two reports of the queue, the parts divide the excess evenly, and each adapter has its own slack.

| Variant | Failures |
|---|--:|
| The first change | 6 of 640 |
| With one more part for a remainder outside the tolerance, which was not kept | 22 of 4,302 |
| The first two | 1 of 3,041 |
| All three | 1 of 4,027 |

- **What remains.** A split's fractions come from 256 sampled keys, so a step still errs by about 60 requests in 2,000. The changes have not run on separate machines.
- **Test.** `TestOneStepRelievesTheSourceAlthoughTheReceiversDiffer`.
- **A second test** failed 16 of 1,738 runs after [the relief of starved adapters](starved-adapter-keeps-half-its-load.md), with about 1,160 against 900 ± 250. That change had moved the slow adapter's target in `TestOnlySaturatedAdapterGetsLessLoadThanIdleOnes` to 1,000, and left the expected value. It is now 1,000 ± 250, so its upper bound is higher by 100 and its lower one too. None of 2,461 runs failed.
