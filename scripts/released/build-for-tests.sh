#!/bin/sh
# Builds the releases whose jobs store their own runtime, so that tests can resume real jobs of theirs.
# Usage: build-for-tests.sh TARGET_FOLDER. Each is laid out as an install, in TARGET_FOLDER/released/COMMIT.
# They are not shipped, and so are not optimised. Exits with 3 if the source tree has no such commits.
set -eu

commits='882756b8 6651ccef'
repository=$(cd "$(dirname "$0")/../.." && pwd)
mkdir -p "$1/released"
out=$(cd "$1/released" && pwd)

exec 9>"$out/lock"
flock 9
# The releases share their dependencies, which are compiled once.
scratch=$out/scratch
trap 'rm -rf "$scratch"' EXIT
for commit in $commits; do
    [ ! -d "$out/$commit" ] || continue
    if ! git -C "$repository" cat-file -e "$commit^{commit}" 2>/dev/null; then
        echo "The release $commit cannot be built, because this source tree lacks its history." >&2
        exit 3
    fi
    rm -rf "$scratch/source" "$scratch/install"
    mkdir -p "$scratch/source"
    # With the times of the commit, cargo would take the last release's crates for this one's.
    git -C "$repository" archive "$commit" | tar --extract --touch --directory "$scratch/source"
    (cd "$scratch/source" && CARGO_TARGET_DIR=$scratch/target CARGO_INCREMENTAL=0 cargo build --locked \
        --config profile.dev.opt-level=0 --config profile.dev.debug=false \
        --config profile.dev.package.cutline-protocol.opt-level=0 --config profile.dev.package.iced-x86.opt-level=0 \
        --config profile.dev.package.cutline-restorer.opt-level=1 \
        -p cutline -p cutline-preload -p cutline-restorer 9>&-)
    built=$scratch/target/debug
    install -D -t "$scratch/install/bin" "$built/cutline"
    install -D -t "$scratch/install/lib/cutline/build-$commit" "$built/libcutline.so" "$built/cutline-restorer"
    mv "$scratch/install" "$out/$commit"
done
