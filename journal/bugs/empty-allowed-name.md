# An empty allowed name admitted every certificate

- **Found by** an independent tester (a model), with `cert-allowed-cn = [""]`, as from an unset template variable.
- **Cause.** pflag parses an empty argument as an empty list, which means no restriction.
- **Fix.** A server refuses an empty name, in the file and on the command line.
- **Test.** `TestEmptyAllowedNameIsRefused`.
