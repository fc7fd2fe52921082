#!/bin/sh
# Lays out a tree that can be moved anywhere. Usage: install.sh BUILD_FOLDER PREFIX; `make install` builds first.
set -eu

built=$1 prefix=$2 source=$(dirname "$0")/..
docs=$prefix/share/doc/cutline

install -D -t "$prefix/bin" "$built/cutline"
install -D -t "$prefix/lib/cutline" "$built/libcutline.so" "$built/cutline-restorer"
umask 022
install -D -m 644 -t "$prefix/include" "$source"/crates/group/include/*
install -D -m 644 -t "$prefix/share/cutline/rust" "$source/crates/group/Cargo.toml"
install -D -m 644 -t "$prefix/share/cutline/rust/src" "$source/crates/group/src/lib.rs"
"$built/cutline" manual "$prefix"
# As in the repository, so that the links between pages hold. The Slurm script is among the examples.
mkdir -p "$docs"
for part in README.md CONTRIBUTING.md LICENSE docs examples journal; do
    cp -R --no-preserve=mode "$source/$part" "$docs"
done
