#!/usr/bin/env python3
"""Prints fdbcli commands that divide the head table into shards at region boundaries.

Usage: presplit.py PD_ADDRESS SHARD_COUNT [KEY_PREFIX] | fdbcli

An empty key range is one shard, so an import into it runs on three storage processes until
FoundationDB has split it. Run this once the importer has split its regions. Afterwards,
`rangeconfig set "" \\xff default` lets FoundationDB merge the shards again.
"""
import json
import sys
import urllib.request


def decode_region_key(hex_key):
    """Decodes memcomparable groups: 8 bytes, then 255 minus their count of padding bytes."""
    encoded = bytes.fromhex(hex_key)
    return b"".join(encoded[offset:offset + 8 - (255 - encoded[offset + 8])] for offset in range(0, len(encoded), 9))


def escape_key(key):
    return "".join(f"\\x{byte:02x}" for byte in key)


def main():
    if len(sys.argv) not in (3, 4) or not sys.argv[2].isdigit():
        sys.exit(__doc__)
    shard_count = int(sys.argv[2])
    table_prefix = (sys.argv[3] if len(sys.argv) == 4 else "kb/").encode() + b"h"
    with urllib.request.urlopen(f"http://{sys.argv[1]}/pd/api/v1/regions", timeout=30) as response:
        keys = sorted(decode_region_key(region["start_key"]) for region in json.load(response)["regions"])
    boundaries = sorted({table_prefix + keys[index * len(keys) // shard_count] for index in range(shard_count)})
    for team_id, (begin, end) in enumerate(zip(boundaries, boundaries[1:]), 1):
        print(f"rangeconfig set {escape_key(begin)} {escape_key(end)} teamID {team_id}")


if __name__ == "__main__":
    main()
