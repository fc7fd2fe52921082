#!/bin/sh
# plant.sh [WORD]: plants each bug of tests/planted, or those with WORD in their name, in a copy of the tree, and
# shows that the tests which it names do fail. The copy and the logs go to build/planted, or to $PLANTED.
set -eu
cd "$(dirname "$0")/.."
copy="${PLANTED:-$PWD/build/planted}"
rm -rf "$copy/crates" "$copy/tools" "$copy/tests" "$copy/logs"
mkdir -p "$copy/logs"
git ls-files -z | tar --create --null --files-from - | tar --extract --touch --directory "$copy"
cd "$copy"
git init --quiet
git add crates tools
export CARGO_TARGET_DIR="$copy/target" CARGO_PROFILE_DEV_DEBUG=0
status=0

# Takes the arguments of `cargo test`. A test that was not built, or not run, has caught nothing.
try() {
    cargo test --locked "$@" >"$log" 2>&1 </dev/null || true
    if grep -q '^test result: FAILED' "$log"
    then echo "  caught by ${5:?}: $(grep -a -m 1 -A 1 'panicked at' "$log" | tail -n 1 | cut -c 1-110)"
    else echo "  MISSED by $5: see $copy/$log"; status=1; fi
}

for patch in tests/planted/*"${1:-}"*.patch; do
    bug=$(basename "$patch" .patch)
    echo "$bug"
    git apply --unidiff-zero "$patch" || { status=1; continue; }
    sed -n 's/^Caught by: //p' "$patch" >logs/tests
    while read -r arguments; do
        log="logs/$bug.${arguments##* }"
        try $arguments
    done <logs/tests
    git checkout --quiet -- crates tools
done
exit $status
