#!/usr/bin/env bash
# build.sh OUTPUT [TAGS] builds a kvbridge from whose clocks pause.py can hide a pause. It needs cgo and Linux on amd64.
set -euo pipefail
output=$(realpath "${1:?usage: $0 OUTPUT [TAGS]}")
cd "$(dirname "$0")/../../.."
overlay=$(mktemp)
trap 'rm "$overlay"' EXIT
echo '{"Replace": {"internal/base/clock/clock_linux.go": "test/faults/hiddenpause/testdata/clock_linux.go"}}' >"$overlay"
go build -tags "${2:-}" -overlay "$overlay" -ldflags=-checklinkname=0 -o "$output" ./cmd/kvbridge
