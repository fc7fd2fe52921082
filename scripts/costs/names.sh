#!/bin/sh
# Usage: names.sh CUTLINE [FILES]
# Prints the microseconds that one rank takes to make, rename and delete a small file: without cutline, and with it.
set -eu
cutline=$(realpath "$1") top=$(mktemp -d)
trap 'rm -rf "$top"' EXIT
cc -O2 -o "$top/names" "$(dirname "$0")/names.c"
mkdir "$top/work"
cd "$top/work"
"$top/names" "${2:-20000}"
"$cutline" run --dir "$top/state" --local-nodes 2 --interval off -n 1 "$top/names" "${2:-20000}"
