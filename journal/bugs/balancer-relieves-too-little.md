# The balancer sometimes relieves an adapter too little (open)

- **Found by** a model that repeated the balancer's tests in virtual time. `TestAdapterWithQueueIsRelievedAlthoughAllServeTheSameRate` failed 28 of 1,613 runs, with 1,500 to 1,610 requests a second against 1,200 ± 300. `TestOnlySaturatedAdapterGetsLessLoadThanIdleOnes` failed 16 of 1,738, with about 1,160 against 900 ± 250; its cause has not been traced.
- **Cause of the first.** Traces show a first step that leaves about 1,450. That is so close to the tolerance that the second step comes after 5 s. The step's size follows the average of the queue, which is still rising, and `splitByLoad` rounds its count of parts, which can leave half a part.
- **Attempts.** Sizing the step by the last two reports of the queue moved the median from 1,319 to 1,226, but left 6 of 640 runs above 1,500. One more part for a remainder outside the tolerance left 6 of 980. Both together failed 4 of 1,671 runs, and did not change the second test (15 of 1,781). Neither was measured on a real cluster.
