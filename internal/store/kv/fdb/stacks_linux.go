//go:build fdb

package fdb

import _ "github.com/parvane/kvbridge/internal/store/kv/fdb/threadstack" // Its own package keeps this one free of cgo.
