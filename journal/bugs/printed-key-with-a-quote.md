# A printed key could not be pasted

- **Found by** an independent tester (a model). Row 10023's key ends in two bytes 0x27, which the shell dropped inside single quotes, so `key-history` answered for another key.
- **Cause and fix.** `Key.String` printed the quote as itself; it now prints `\x27`. It also escapes a leading hyphen, which a command took for a flag.
- **Test.** `TestKeyTextIsOneQuotableArgument`.
