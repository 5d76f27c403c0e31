# A byte order mark removed the first CA

- **Found by** an independent tester (a model): after the first step of a rotation, running nodes refused all certificates of the old CA without a log line.
- **Cause.** Go's PEM decoder skips a malformed block, and one valid certificate made the file count as valid.
- **Fix.** Such a file is invalid: a running node keeps the last valid set and logs why, and a starting one fails. Removing the mark would not do, because etcd and client-go read the file themselves.
- **Test.** `TestCAFileWithAnUnreadableCertificateKeepsThePreviousSet`.
