// Package comparison holds the tests that compare coprocessor answers with those
// of TiKV: of a running one, and as recorded in testdata. It has no other code.
package comparison
