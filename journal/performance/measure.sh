#!/bin/sh
# One run of `cutline bench`, as rows for results.txt. The instruments are always this checkout's.
#
#     journal/performance/measure.sh NAME BUILD/cutline STATE PART... [OPTION...]
set -eu
name=$1 build=$2 state=$3
shift 3
"$(dirname "$0")/../../target/release/cutline" bench -n 8 --nodes 4 --repeats 1 --seconds 4 --json \
    --cutline "$build" --state "$state" "$@" | python3 -c '
import json, sys
for figure, row in json.load(sys.stdin)["results"].items():
    print(*sys.argv[1:], figure, *(f"{sample:.3g}" for sample in row["samples"]))' "$name" "$state"
