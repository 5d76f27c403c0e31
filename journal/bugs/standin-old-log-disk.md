# An old log disk never rejoined after two replacements

An independent tester (a model) found it. A log node restored from before the replacement of both its peers dialled their old addresses for ever.

## Cause

Stored members overrule `--peers`, and a node learned of replacements only from stored members.

## Fix

While its recovery fails, a node also asks the addresses of `--peers` for the members of its cluster. No cost.

## Tests

`TestOldLogDiskRejoinsAfterBothPeersWereReplaced`.
