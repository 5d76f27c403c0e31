#!/usr/bin/env bash
# Builds a release archive and its checksum from the working tree.
#
#   scripts/release.sh [OUTPUT_DIRECTORY]     (default: dist)
#
#   VERSION        version in the names and the binary (default: from git describe)
#   GOOS, GOARCH   target platform (default: this machine's)
#   TAGS           build tags (default: fdb, if FoundationDB's C library is installed)
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$repository/dist}"
output_directory=$(cd "${1:-$repository/dist}" && pwd)
cd "$repository"

if [ -z "${TAGS+set}" ]; then
  if CGO_ENABLED=1 go build -tags fdb ./internal/store/kv/fdb 2>/dev/null; then
    TAGS=fdb
  else
    echo "warning: FoundationDB's C library is missing, so this archive has only the stand-in store and is not for production" >&2
  fi
fi
version=${VERSION:-$(git describe --tags --always --dirty)}
name=kvbridge-$version-$(go env GOOS)-$(go env GOARCH)${TAGS:+-$TAGS}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

mkdir "$staging_directory/$name"
CGO_ENABLED=$([ -n "${TAGS:-}" ] && echo 1 || echo 0) go build -trimpath -tags "${TAGS:-}" \
  -ldflags "-X main.version=$version" -o "$staging_directory/$name/kvbridge" ./cmd/kvbridge
xargs cp -R -t "$staging_directory/$name" <scripts/archive-contents.txt
# The archive has no journal, so a link to an entry becomes its path in the source tree.
find "$staging_directory/$name" -name '*.md' -exec \
  sed -Ei 's,\[([^]]*)\]\((\.\./)*(journal/[^)]*)\),\1 (`\3` in the source tree),g' {} +
tar -C "$staging_directory" --owner=0 --group=0 -czf "$output_directory/$name.tar.gz" "$name"
(cd "$output_directory" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"
