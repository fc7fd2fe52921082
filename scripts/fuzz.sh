#!/bin/sh
# fuzz.sh [SECONDS [WORD]]: runs every fuzz target, or those with WORD in their test's name, under libFuzzer.
# Logs, corpora and failing inputs go to target/fuzz. Once a failure is cured, keep its input as
# tools/fuzz/found/TARGET/what-it-was.
set -eu
cd "$(dirname "$0")/.."

export FUZZ_SECONDS="${1:-60}" FUZZ_FOLDER="$PWD/target/fuzz" CARGO_PROFILE_DEV_DEBUG=0
RUSTFLAGS=-Cpasses=sancov-module
for wish in level=4 inline-8bit-counters pc-table trace-compares; do
    export RUSTFLAGS="$RUSTFLAGS -Cllvm-args=-sanitizer-coverage-$wish"
done
packages=$(grep -l '^cutline-fuzz' crates/*/*/Cargo.toml tools/*/Cargo.toml | xargs grep -h -m 1 '^name' | sed 's/name = "\(.*\)"/--package=\1/')
mkdir -p "$FUZZ_FOLDER"

# Naming the platform keeps the counters out of build scripts.
cargo test --locked --lib --bin cutline --no-run $packages --package=cutline-fuzz --features cutline-fuzz/guided \
    --target x86_64-unknown-linux-gnu --target-dir "$FUZZ_FOLDER" --message-format json-render-diagnostics \
    >"$FUZZ_FOLDER/built"

for program in $(sed -n 's/.*"executable":"\([^"]*\)".*/\1/p' "$FUZZ_FOLDER/built"); do
    "$program" --list | sed -n "s|^\(.*fuzz::.*${2:-}.*\): test$|$program \1|p"
done | xargs -n 2 -P "${FUZZ_JOBS:-$(nproc)}" sh -c '
    log="$FUZZ_FOLDER/${1##*::}.log"
    if nice env --block-signal=ALRM "$0" --exact "$1" --nocapture >"$log" 2>&1
    then echo "ok     ${1##*::}: $(grep -a DONE "$log")"
    else echo "FAILED ${1##*::}: see $log"; exit 1; fi'
