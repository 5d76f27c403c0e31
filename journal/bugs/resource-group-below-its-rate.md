# A resource group was throttled below its rate

- **Found by** an independent tester (a model). In a group of 10,000 RU/s, demand rose from 3,000 to 8,000, and the next 10 s got 5,300. A write of 15,000 RU waited 5 s.
- **Cause.** A client asks for 5.5 s of its past demand, which exceeds the burst limit from a fifth of the rate on. Such a grant was spread over a whole period, so the client's rate was its past demand. PD's source spreads it at the client's share of the rate while the bucket has tokens.
- **Fix.** The same. The rise is served at once, and the write waits under 1 s.
- **Cost.** Ten overloaded front ends that start together got 21,800 RU/s in their first 5 s instead of 20,600, in one run each. The steady rate is unchanged.
- **Test.** `TestClientBelowTheRateMaySpendAtTheFullRate`.
