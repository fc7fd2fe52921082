#!/bin/sh
# Builds the release 4b149fb3 from this repository's history, into TARGET_FOLDER/4b149fb3. Usage: build.sh TARGET_FOLDER.
# The jobs of that release store no runtime, so every later one ships it; see docs/guides/upgrading.md.
# Exits with 3 if the source tree has no such commit.
set -eu

commit=4b149fb3cbb08bf5b91d30332045c8101f6d9998
here=$(cd "$(dirname "$0")" && pwd)
mkdir -p "$1"
out=$(cd "$1" && pwd)/4b149fb3
patch=$here/4b149fb3.patch

exec 9>"$out.lock"
flock 9
! cmp -s "$patch" "$out/applied.patch" || exit 0
if ! git -C "$here" cat-file -e "$commit^{commit}" 2>/dev/null; then
    echo "The release 4b149fb3 cannot be built, because this source tree lacks its history." >&2
    echo "To resume the jobs that it started, build in a full clone of the repository." >&2
    exit 3
fi

rm -rf "$out" "$out.source"
mkdir "$out" "$out.source"
trap 'rm -rf "$out.source"' EXIT
git -C "$here/../.." archive "$commit" | tar --extract --directory "$out.source"
cd "$out.source"
# Inside a repository, `git apply` would take the paths for that repository's, and skip them.
GIT_CEILING_DIRECTORIES=$(dirname "$(pwd -P)") git apply "$patch"
CARGO_TARGET_DIR=target CARGO_PROFILE_RELEASE_DEBUG=false \
    cargo build --locked --release -p cutline -p cutline-runtime -p cutline-restorer 9>&-
install -t "$out" target/release/cutline target/release/libcutline.so target/release/cutline-restorer
cp "$patch" "$out/applied.patch"
