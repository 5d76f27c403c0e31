# The peer outage test failed now and then

- **Found by** a run of the ownership tests: `TestOutageOfAnotherAdapterDefersRollbacksBeforeItsFailover` saw a deferral before its fault.
- **Cause.** Its first `start_ts` could precede the new adapter's first timestamp, and such a transaction is rightly deferred. With that window widened, 840 of 3,000 starts showed it.
- **Fix.** The test waits until the adapters are idle, at the same virtual time: 0 of 3,000.
