#!/bin/sh
# Lays out a tree that can be moved anywhere. Usage: install.sh BUILD_FOLDER PREFIX [BUNDLE_FOLDER]; `make install` builds first.
set -eu

built=$1 prefix=$2 bundle=${3:-} source=$(dirname "$0")/..
docs=$prefix/share/doc/cutline
lib=$prefix/lib/cutline released=$built/../4b149fb3

# The snapshots of the release 4b149fb3 name $lib/libcutline.so, so only that release's library may ever lie there.
if [ -f "$released/applied.patch" ]; then
    install -D -t "$lib/4b149fb3" "$released/cutline" "$released/libcutline.so" "$released/cutline-restorer"
    [ -e "$lib/libcutline.so" ] || install -t "$lib" "$released/libcutline.so"
elif [ "$("$prefix/bin/cutline" --version 2>/dev/null)" = "cutline 0.1.0" ]; then
    install -t "$lib" "$prefix/bin/cutline"
    echo "install: the release that was here is kept as $lib/cutline; resume its jobs with that" >&2
fi
own=build-$("$built/cutline" --version | sed 's/.*(\(.*\))/\1/')
install -D -t "$lib/$own" "$built/libcutline.so" "$built/cutline-restorer"
install -D -t "$prefix/bin" "$built/cutline"
install -D -t "$prefix/libexec/cutline/bin" "$source/scripts/mpirun"
install "$source/scripts/mpirun" "$prefix/libexec/cutline/bin/mpiexec"
find "$lib" -mindepth 1 -maxdepth 1 -name 'build-*' ! -name "$own" -exec rm -r {} +
umask 022
# Running ranks have the old files mapped, so those are replaced and never overwritten.
for mpi in mpich openmpi-4 openmpi-5; do
    [ -n "$bundle" ] && [ -d "$bundle/$mpi" ] || continue
    ! cmp -s "$bundle/$mpi/recipe" "$lib/mpi/$mpi/recipe" || continue
    rm -rf "$lib/mpi/$mpi"
    mkdir -p "$lib/mpi"
    cp -R "$bundle/$mpi" "$lib/mpi"
done
if [ -n "$bundle" ] && [ -d "$bundle/etcd" ]; then
    install -t "$lib" "$bundle/etcd/etcd"
    install -D -m 644 "$bundle/etcd/licences/etcd/LICENSE" "$docs/licences/etcd"
fi
install -D -m 644 "$source/packaging/modulefile" "$prefix/share/modulefiles/cutline/$("$built/cutline" --version | cut -d ' ' -f 2)"
install -D -m 644 -t "$prefix/include" "$source"/crates/api/group/include/*
install -D -m 644 -t "$prefix/share/cutline/rust" "$source/crates/api/group/Cargo.toml"
install -D -m 644 -t "$prefix/share/cutline/rust/src" "$source/crates/api/group/src/lib.rs"
"$built/cutline" manual "$prefix"
"$source/scripts/install-manual.sh" "$docs"
