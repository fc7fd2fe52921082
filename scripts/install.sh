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
# A job that is suspended counts its MPI among its inputs. So each set of MPIs has a folder of its own, which stays.
recipes=$(if [ -n "$bundle" ]; then cat "$bundle"/*mpi*/recipe 2>/dev/null || true; fi)
if [ -n "$recipes" ]; then
    mpis=mpi-$(echo "$recipes" | cksum | cut -d ' ' -f 1)
    if [ ! -d "$lib/$mpis" ]; then
        rm -rf "$lib/$mpis.partial"
        mkdir "$lib/$mpis.partial"
        cp -R "$bundle"/*mpi*/ "$lib/$mpis.partial"
        mv "$lib/$mpis.partial" "$lib/$mpis"
    fi
    echo "$mpis" >"$lib/mpi-in-use.partial"
    mv "$lib/mpi-in-use.partial" "$lib/mpi-in-use"
    # A job of the release 882756b8 looks for lib/cutline/mpi beside the command. Where there is none, it is told of this one.
    mkdir -p "$lib/882756b8/bin" "$lib/882756b8/lib/cutline"
    # shellcheck disable=SC2016
    printf '#!/bin/sh\nexec "${0%%/*}/../../../../bin/cutline" "$@"\n' >"$lib/882756b8/bin/cutline"
    chmod 755 "$lib/882756b8/bin/cutline"
    [ -e "$lib/882756b8/lib/cutline/mpi" ] || ln -sfn "../../../$mpis" "$lib/882756b8/lib/cutline/mpi"
fi
if [ -n "$bundle" ] && [ -d "$bundle/etcd" ]; then
    install -t "$lib" "$bundle/etcd/etcd"
    install -D -m 644 "$bundle/etcd/licences/etcd/LICENSE" "$docs/licences/etcd"
fi
install -D -m 644 "$source/packaging/modulefile" "$prefix/share/modulefiles/cutline/$("$built/cutline" --version | cut -d ' ' -f 2)"
install -D -m 644 -t "$prefix/include" "$source"/crates/api/group/include/*
install -D -m 644 -t "$prefix/share/cutline/rust" "$source/crates/api/group/Cargo.toml"
install -D -m 644 -t "$prefix/share/cutline/rust/src" "$source/crates/api/group/src/lib.rs"
"$built/cutline" manual "$prefix"
# As in the repository, so that the links between pages hold. The Slurm script is among the examples.
mkdir -p "$docs"
# An earlier install may have left pages that have since moved or gone.
rm -rf "${docs:?}/docs" "${docs:?}/journal"
for part in README.md CHANGELOG.md CONTRIBUTING.md LICENSE docs examples; do
    cp -R --no-preserve=mode "$source/$part" "$docs"
done
(cd "$source" && find docs examples -type f -perm -u+x) | while read -r script; do chmod 755 "$docs/$script"; done
