#!/usr/bin/env bash
# Builds a kvbridge in which every store commit takes longer, on either store.
#
#   bench/build-with-commit-delay.sh OUTPUT MILLISECONDS [CHECKOUT]
#
# CHECKOUT may hold an earlier release, and is not changed. GOFLAGS=-tags=fdb adds FoundationDB.
set -euo pipefail
[[ ${2:-} =~ ^[0-9]+$ ]] || { echo "usage: $0 OUTPUT MILLISECONDS [CHECKOUT]" >&2; exit 2; }
checkout=$(realpath "${3:-$(dirname "$0")/..}")
original=$(find "$checkout/internal" -name prefixkv.go)
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

sed -e 's/^import ($/&\n\tcommitdelay "time"/' \
  -e "s/^func (db \*prefixDB) Commit(.*{\$/&\n\tcommitdelay.Sleep($((10#$2)) * commitdelay.Millisecond)/" "$original" >"$directory/prefixkv.go"
grep -q commitdelay.Sleep "$directory/prefixkv.go" || { echo "$original has no method prefixDB.Commit" >&2; exit 1; }
jq -n --arg original "$original" --arg patched "$directory/prefixkv.go" '{Replace: {($original): $patched}}' >"$directory/overlay.json"
go -C "$checkout" build -overlay "$directory/overlay.json" -o "$(realpath -m "$1")" ./cmd/kvbridge
