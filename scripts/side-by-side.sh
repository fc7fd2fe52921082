#!/bin/sh
# Runs stages of the Makefile at the same time, and says how long each took. Usage: side-by-side.sh 'TARGET [ARGUMENT...]'...
# Each stage's output is printed in one piece, and that of failed stages last, since CI may keep only the end of a long log.
# With fewer than sixteen cores the stages take turns, because one of them is enough to fill such a machine.
set -eu

logs=$(mktemp --directory)
trap 'rm -r "$logs"' EXIT

run_stage() {
    began=$(date +%s) verdict=passed
    # shellcheck disable=SC2086
    make --no-print-directory $2 >"$logs/$1" 2>&1 || verdict=FAILED
    echo "stage: make $2 $verdict after $(($(date +%s) - began)) s" | tee -a "$logs/$1"
    mv "$logs/$1" "$logs/$1.$verdict"
}

number=0
for stage; do
    number=$((number + 1))
    run_stage $number "$stage" &
    [ "$(nproc)" -ge 16 ] || wait
done
wait

find "$logs" -name '*.passed' -exec cat {} +
find "$logs" -name '*.FAILED' -exec cat {} +
[ "$(find "$logs" -name '*.passed' | wc -l)" = $# ]
