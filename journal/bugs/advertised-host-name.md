# Nodes advertised the IP address of a host name in `--listen`

- **Found by** an independent tester (a model). A TLS cluster with DNS certificates never served.
- **Cause.** The default of `--advertise` was the listener's address.
- **Fix.** It is the host of `--listen`. So that upgrades keep working, a node whose certificate covers only the IP address keeps that, and so does an adapter that is registered under it.
- **Cost.** An adapter with a host name reads the topology once more at its start.
- **Test.** `TestDefaultAdvertiseAddressKeepsTheHostName`, `TestAdapterThatIsRegisteredByIPAddressKeepsIt`.
