# An adapter advertised its status port on the wrong host

- **Found by** an independent tester (a model). `status` could not read the report of a healthy adapter.
- **Cause.** The host of `--status-listen` was ignored.
- **Fix.** A status port on another interface is advertised there. One on loopback is not advertised to remote clients, which would reach another adapter at that address.
- **Test.** `TestAdvertisedStatusAddressFollowsItsListener`.
