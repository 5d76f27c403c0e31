# Hundreds of active resource groups failed statements

- **Found by** an independent tester (a model). With 700 groups at a tenth of their rates, PD's client refused 2,037 of 123,000 requests with `exceeded resource group quota limitation`.
- **Cause.** A front end asks for the tokens of all its groups in one request, and a statement waits 1 s for them. Placement made one linearizable etcd read for each group, in sequence, which took up to 13 s.
- **Fix.** One range read for the request. It also returns the groups between the requested names.
- **Result.** No request of 700 groups failed. With 2,000 groups in one client on a loaded machine, up to 0.3% still failed in the client, although placement answered within 150 ms. Those had [another cause](token-request-of-nan.md).
- **Test.** `TestTokenRequestReadsItsGroupsTogether`.
