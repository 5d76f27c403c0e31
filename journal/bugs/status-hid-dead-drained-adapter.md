# `status` hid a dead drained adapter

- **Found by** an independent tester (a model). Without a status port it showed as Offline, with no problem.
- **Cause.** PD's state name Offline hides Disconnected.
- **Fix.** Placement reports missing heartbeats in a field of its own, since the tool knows neither the lease nor the leader's clock.
- **Test.** `TestStatusListsAStoppedDrainedAdapterWithoutAStatusPort`.
