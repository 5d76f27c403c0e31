# Placement rules: a small batch was refused, and deletions were not applied

- **Found by** an independent tester (a model): 300 rules exceeded the store's transaction limit, and deletions of `pd/default` or by `?regexp` answered 200 without effect.
- **Cause.** Each operation rewrote its whole bundle. An absent `pd` record stood for the default rule. The parameter was ignored.
- **Fix.** A transaction writes each changed bundle once, an empty `pd` bundle is stored, and `regexp` is served. A full replacement of the bundles now drops the default rule too. As in PD's source, a change that leaves no rule is refused, though with 400 instead of 500.
- **Test.** `TestLargeRuleBatchAndDeletionsAreApplied`.
