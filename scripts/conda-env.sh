#!/bin/sh
# Installs packages from conda-forge, once, and prints their folder. Usage: conda-env.sh NAME [PACKAGE...]
# The name glibc-2.28 needs no packages: its folder is the sysroot that releases are linked against.
# Everything lies in $CUTLINE_CACHE, by default build/cache.
set -eu

name=$1
shift
cache=$(realpath -m "${CUTLINE_CACHE:-$(dirname "$0")/../build/cache}")
folder=$cache/$name sysroot=
if [ "$name" = glibc-2.28 ]; then
    set -- sysroot_linux-64=2.28 libgcc
    sysroot=/x86_64-conda-linux-gnu/sysroot
fi

mkdir -p "$cache"
exec 9>"$cache/conda.lock"
flock 9
if [ "$(cat "$folder/installed" 2>/dev/null)" != "$*" ]; then
    command -v micromamba >/dev/null || {
        echo "conda-env: $* must come from conda-forge; install micromamba, and run this again" >&2
        exit 1
    }
    echo "conda-env: installing $*" >&2
    rm -rf "$folder"
    # A sysroot may be newer than this machine's C library, since its programs bring their own loader.
    case $1 in sysroot*) export CONDA_OVERRIDE_GLIBC=2.99 ;; esac
    MAMBA_ROOT_PREFIX=$cache/mamba micromamba create --quiet --yes --prefix "$folder" \
        --channel conda-forge --override-channels "$@" >&2 ||
        { echo "conda-env: micromamba could not install $*" >&2 && exit 1; }
    # The compiler's own needs a newer C library.
    [ -z "$sysroot" ] || ln -sf "$folder/lib/libgcc_s.so.1" "$folder$sysroot/usr/lib64/"
    echo "$*" >"$folder/installed"
fi
echo "$folder$sysroot"
