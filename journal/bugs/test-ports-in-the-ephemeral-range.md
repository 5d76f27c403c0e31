# Local clusters chose ports in the ephemeral range

- **Found by** a CI run: four tests in `test/identity` got `address already in use` on a machine whose ephemeral ports start at 16384.
- **Cause.** `reserveAnyPorts` took a block from 10000 to 32000, assuming Linux's default range. An outgoing connection took a port while its node was down.
- **Fix.** It reads the kernel's range, and uses an overlapping block only if no other is free.
- **Test.** `TestPortBlocksOutsideTheEphemeralRangeComeFirst`.
