# A resource group starved after its rate was lowered

- **Found by** an independent tester (a model): after a change from 2,000 to 50 RU/s, one transaction committed in 70 s. Equal front ends also got uneven shares.
- **Cause.** The bucket kept a loan of one period at the old rate, and granted nothing until it was repaid. A client that asked right after others likewise got only what they had left.
- **Fix.** A change of rate clears the loan. A throttled client gets at least its share of the time since its last request, which adds up to the group's rate.
- **Cost.** Front ends that start together overshoot the rate more. In one run each, 40 committed 18,249 transactions in their first 5 s instead of 15,967; the steady count is about 2,100.
- **Tests.** `TestLoweredRateAppliesAtOnce`, `TestClientsThatAskTogetherGetEqualShares`.
