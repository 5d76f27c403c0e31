# An allowed common name with a comma admitted another name

- **Found by** an independent tester (a model). With `cert-allowed-cn = ["billing, production"]`, that certificate was refused and one named `billing` was admitted.
- **Cause.** `configfile` passed each array element to pflag's `Set`, which parses CSV. `Security.FormatFlags`, which starts the nodes of `kvbridge cluster`, joined the names with commas. For the same reason `[""]` became an empty list, which admits every certificate.
- **Fix.** An array of names replaces the flag's list. No element of another CSV list can contain a comma. `FormatFlags` quotes each name. A plain string for `cert-allowed-cn` that is empty or has a comma is refused as ambiguous.
- **Cost.** A file that put several names into one array element or one string must list them separately.
- **Tests.** `TestArrayElementsAreNotSplit`, `TestErrorNamesTheSetting`, `TestFormatFlagsPreservesAllowedCommonNames`.
