#!/bin/sh
# Usage: looks.sh CUTLINE [TIMES]
# Prints the nanoseconds that one rank takes to look at, open and read inputs: without cutline, and with it.
set -eu
cutline=$(realpath "$1") top=$(mktemp -d)
trap 'rm -rf "$top"' EXIT
cc -O2 -o "$top/looks" "$(dirname "$0")/looks.c"
mkdir -p "$top/work/in"
cd "$top/work"
for number in $(seq 0 3999); do echo "$number" >"in/$number"; done
"$top/looks" "${2:-500000}"
"$cutline" run --dir "$top/state" --local-nodes 2 --interval off -n 1 "$top/looks" "${2:-500000}"
