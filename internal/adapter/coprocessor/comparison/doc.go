// Package comparison holds the tests that compare coprocessor answers with those
// of TiKV: of a running one, and as recorded in testdata. It has no other code.
//
//	go test ./internal/adapter/coprocessor/...
//	go test ./internal/adapter/coprocessor -run RandomPlans -plans 20000
//	go test ./internal/adapter/coprocessor/comparison -run RunningTiKV -cases 1000 -timeout 30m   # needs tikv-server on PATH
//
// The last command compares values, error texts and warnings with TiKV's on about 750,000 requests. They call
// each signature on random and boundary inputs under varying SQL modes, flags and time zones. They include
// random plans, analyze requests, checksums, malformed patterns and JSON, every Unicode class, and long
// inputs to COMPRESS. Any difference that docs/reference/coprocessor.md does not list fails the test.
// kvbridge's side runs inside the test process. Streams, store-batched tasks, flashbacks, unique and global
// indexes, truncate_key_expr and SET columns are not part of this comparison.
//
// Without TiKV, the first command checks about 36,000 of these requests against digests of TiKV's answers.
// After changing the generators, rewrite the digests with "-run AnswersEqualRunningTiKV -record".
// comparison/testdata/tikv_errors.txt holds TiKV's answers to malformed plans and corrupt rows.
//
// Files named testdata/tikv*.txt hold about 1,200 inputs and results from TiKV's tests. Random plans are also
// compared with a naive evaluator over the reference model, directly and through client-go. Each decoder has
// a fuzz target.
package comparison
