# `kvbridge cluster` reopened a TLS cluster in plain text

- **Found by** an independent tester (a model). A client without a certificate was served after a start without flags.
- **Cause.** `layout.json` held neither the TLS settings nor the roles' extra flags.
- **Fix.** It holds both until a start gives others.
- **Cost.** A directory of an earlier release needs its flags once more.
- **Test.** `TestReopeningKeepsTLSAndExtraFlags`.
