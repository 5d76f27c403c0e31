package main

import "github.com/parvane/kvbridge/internal/base/release"

func init() { release.SetName(getVersion()) }
