# A distant storage server started overload control

- **Found by** an independent tester (a model), on FoundationDB. With 30 ms before an idle storage process, 200 readers lost half of their rate.
- **Cause.** The queue in storage was the fastest read's latency minus that of a read version, which does not travel to storage.
- **Fix.** A read must also be slower than the fastest one since few reads were last in flight. No limit applies, and the rate is 4,600 a second instead of 2,150.
- **Cost.** If storage becomes more distant under load, the limit applies until only 64 reads are in flight.
- **Test.** `TestReadDelayIsQueueInStoreAndNotItsDistance`. Its other cases expect 1 ms less, which is the service time of an idle server.
