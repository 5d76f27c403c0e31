#!/usr/bin/env bash
# Prints the merged report of one run, and the use of each role's machines.
#
#   summarize.sh NAME DIRECTORY
#
# DIRECTORY holds a copy of each machine's OUTPUT_DIRECTORY (see node.sh). The merged
# report is written to DIRECTORY/NAME.json.
set -euo pipefail
name=${1:?run name} directory=${2:?directory}
python3 "$(dirname "$0")/summarize.py" "$directory"/*/"$name.usage"
"${KVBRIDGE:-kvbridge}" merge-reports --report "$directory/$name.json" "$directory"/*/"$name.json"
