#!/usr/bin/env bash
# Builds the kvbridge of a commit of this repository. GOFLAGS=-tags=fdb adds FoundationDB.
#
#   scripts/build-commit.sh COMMIT OUTPUT
set -euo pipefail
[ $# -eq 2 ] || { echo "usage: $0 COMMIT OUTPUT" >&2; exit 2; }
repository=$(dirname "$0")/..
commit=$(git -C "$repository" rev-parse --quiet --verify --short "$1^{commit}") ||
  { echo "$1 is not a commit of this clone; a shallow clone needs git fetch --unshallow" >&2; exit 1; }
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
git -C "$repository" archive "$commit" | tar -x -C "$source_directory"
go -C "$source_directory" build -ldflags "-X main.version=$commit" -o "$(realpath -m "$2")" ./cmd/kvbridge
