# HTTP requests waited 60 s for a frozen placement leader

- **Found by** an independent tester (a model). `kvbridge regions` failed although a new leader existed.
- **Cause.** A follower's forwarded request ended only at its timeout.
- **Fix.** It ends 1 s after another member leads. A GET is repeated; any other request gets 503, since its result is unknown.
- **Test.** `TestForwardedRequestLeavesAFrozenLeader`.
