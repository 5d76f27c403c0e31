# Two tests used a port that they had released

- **Found by** a model that read the tests for chance failures. No run showed it.
- **Cause.** `TestStateSurvivesRestart` of the PD double and `TestClientThatCannotReachAnAdapterIsServedByItsPeers` took a free port by closing a listener. The kernel can give that port to another package's test. The first test could then not listen, and the second would reach another cluster in place of a closed port.
- **Fix.** Both use `transporttest.ReserveAddress`. Their assertions are unchanged.
- **Open.** The tests that start `fdbserver` or SeaweedFS still release a port before that program listens on it.
