# One cut S3 response failed a restore

- **Found by** an independent tester (a model).
- **Symptom.** `Download` and `MultiIngest` answered `unexpected EOF` like for a damaged file.
- **Cause.** The SDK's retries end with the header, and every read error was a refusal.
- **Fix.** A ranged read has three attempts at its body. When those or the SDK's are used up, `Download` gets `Unavailable` and an ingest `ServerIsBusy`.
- **Cost.** The client decides how long to retry an endpoint that is down.
- **Test.** `TestCutS3ResponsesAreRepeatedOrRetryable`.
