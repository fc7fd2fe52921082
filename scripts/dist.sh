#!/bin/sh
# Makes a wheel, a tarball with its Spack recipe, and a .deb, which need neither Rust nor a separate etcd.
# Usage: dist.sh BUILD_FOLDER OUT_FOLDER [BUNDLE_FOLDER]; `make dist` builds first, for glibc 2.28.
set -eu
umask 022

built=$1 out=$2 bundle=${3:-} scripts=$(dirname "$0")
version=$("$built/cutline" --version | cut -d ' ' -f 2)
name=cutline-$version-$(uname -m)
scratch=$(mktemp --directory)
trap 'rm -rf "$scratch"' EXIT
tree=$scratch/$name
licences=$tree/share/doc/cutline/licences

# For want of a bundled one. etcd may only be passed on with its notices, and only Debian's package says where those are.
add_etcd() {
    [ ! -e "$tree/lib/cutline/etcd" ] || return 0
    if [ ! -f /usr/share/doc/etcd-server/copyright ]; then
        echo "dist: etcd is left out, for want of Debian's etcd-server and its licence notice" >&2
        return
    fi
    install -t "$tree/lib/cutline" /usr/bin/etcd
    cat /usr/share/doc/etcd-server/copyright /usr/share/common-licenses/Apache-2.0 >"$licences/etcd"
    dpkg-query --show --showformat \
        '\nThis is Debian'\''s etcd-server ${Version}, unchanged. It was built using these Debian sources,
each of which has a notice of its own: ${Built-Using}\n' etcd-server >>"$licences/etcd"
}

list_crates() {
    cargo tree --manifest-path "$scripts/../Cargo.toml" --locked --edges normal,no-proc-macro --prefix none \
        --format '{p}: {l}' -p cutline -p cutline-preload -p cutline-restorer >"$scratch/crates"
    grep -v '^cutline\|(\*)$\|^$' "$scratch/crates" | sort -u >"$licences/rust-crates"
}

make_spack_repository() {
    mkdir -p "$out/spack/packages/cutline"
    printf 'repo:\n  namespace: cutline\n' >"$out/spack/repo.yaml"
    sed -e "s/@VERSION@/$version/; s/@TARBALL@/$name.tar.gz/; s/@SHA256@/$(sha256sum <"$out/$name.tar.gz" | cut -c -64)/" \
        "$scripts/../packaging/spack-package.py.in" >"$out/spack/packages/cutline/package.py"
}

make_deb() {
    mkdir -p "$scratch/deb/DEBIAN"
    mv "$tree" "$scratch/deb/usr"
    # dpkg removes the last install's MPIs, so the jobs that use them must find these at the same path.
    lib=$scratch/deb/usr/lib/cutline
    if [ -e "$lib/mpi-in-use" ]; then
        mv "$lib/$(cat "$lib/mpi-in-use")" "$lib/mpi"
        rm -r "$lib/mpi-in-use" "${lib:?}/882756b8"
    fi
    gzip -n "$scratch"/deb/usr/share/man/man1/*
    cp "$scripts/../LICENSE" "$scratch/deb/usr/share/doc/cutline/copyright"
    glibc=$(objdump -T "$scratch"/deb/usr/bin/* "$scratch"/deb/usr/lib/cutline/*/*.so |
        sed -n 's/.*GLIBC_\([0-9.]*\).*/\1/p' | sort --version-sort | tail -n 1)
    cat >"$scratch/deb/DEBIAN/control" <<EOF
Package: cutline
Version: $version
Architecture: $(dpkg --print-architecture)
Maintainer: The cutline authors
Section: science
Priority: optional
Installed-Size: $(du -sk "$scratch/deb/usr" | cut -f 1)
Depends: libc6 (>= $glibc), libgcc-s1
Recommends: openmpi-bin, openssh-client
Description: checkpoint and restart for unmodified MPI programs
 Carries an MPI run to its correct end, output files included, while machines die.
EOF
    dpkg-deb --build --root-owner-group -Zgzip -z6 "$scratch/deb" "$out"
}

"$scripts/install.sh" "$built" "$tree" "$bundle"
strip "$tree/bin/cutline"
# A debugger that looks at a rank needs the library's symbols.
strip --strip-debug "$tree"/lib/cutline/build-*/*
mkdir -p "$licences" "$out"
add_etcd
list_crates
tar --create --gzip --owner=0 --group=0 --file "$out/$name.tar.gz" --directory "$scratch" "$name"
echo "dist: made $out/$name.tar.gz"
make_spack_repository
python3 "$scripts/../packaging/wheel_backend.py" "$tree" "$out"
! command -v dpkg-deb >/dev/null || make_deb
