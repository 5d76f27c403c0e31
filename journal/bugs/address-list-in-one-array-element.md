# A configuration file with several addresses in one array element was refused

- **Found by** an independent tester (a model). `pd = ["a:2379,b:2379"]` worked with the previous release, and now stopped the command with "is not HOST:PORT".
- **Cause.** The fix for [allowed names with commas](allowed-name-with-comma.md) stopped splitting the elements of every list setting.
- **Fix.** Only the elements of `cert-allowed-cn` are taken whole.
- **Test.** `TestArrayElementCanListSeveralAddresses`.
