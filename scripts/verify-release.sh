#!/usr/bin/env bash
# Builds the last commit both ways that users do, from a fresh clone, and runs
# `kvbridge demo` with each binary after the clone is deleted.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

git clone --quiet "$repository" clone
GOBIN=$work_directory/installed go -C clone install ./cmd/kvbridge
archive=$(clone/scripts/release.sh "$work_directory")
rm -rf clone
sha256sum --check --quiet "$archive.sha256"
tar -xzf "$archive"

for binary in "$work_directory/installed/kvbridge" "${archive%.tar.gz}/kvbridge"; do
  "$binary" version
  "$binary" demo 2>progress.log | tail -n 1 || { cat progress.log >&2; exit 1; }
done
