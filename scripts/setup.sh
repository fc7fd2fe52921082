#!/bin/sh
# Installs whatever this Debian machine lacks. `setup.sh build` is enough to build cutline and run jobs;
# with no argument it adds what the tests need. Does nothing, and needs no root, when all is there.
set -eu

packages="build-essential pkg-config gfortran openmpi-bin libopenmpi-dev libfabric-dev
          protobuf-compiler libprotobuf-dev etcd-server patchelf python3-venv"
test_packages="lammps lammps-examples hpcc libnetcdf-mpi-dev libpnetcdf-dev python3-mpi4py python3-numpy
               nftables iproute2 e2fsprogs mount etcd-client curl strace procps tcsh time libmpich-dev mpich
               slurmctld slurmd slurm-client munge chromium gdb prometheus openssh-server
               moosefs-master moosefs-chunkserver moosefs-client bindfs shellcheck"
[ "${1:-}" = build ] || packages="$packages $test_packages"

die() {
    echo "setup: $*" >&2
    exit 1
}

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

is_installed() {
    [ "$(dpkg-query --show --showformat '${db:Status-Status}' "$1" 2>/dev/null)" = installed ]
}

stop_service() {
    if [ -d /run/systemd/system ]; then
        as_root systemctl disable --now "$1"
    else
        as_root invoke-rc.d "$1" stop || true
        as_root update-rc.d "$1" disable || true
    fi
}

check_rust() {
    needed=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' "$(dirname "$0")/../Cargo.toml")
    cure="Install it with rustup (https://rustup.rs), open a new shell, and run this again."
    found=$(rustc --version 2>/dev/null | cut -d ' ' -f 2)
    [ -n "$found" ] || die "cutline needs Rust $needed or later, and there is none here. $cure"
    printf '%s\n' "$needed" "$found" | sort --version-sort --check=quiet ||
        die "cutline needs Rust $needed or later, and this is $found. $cure"
    [ "${1:-}" = build ] || { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1 ||
        rustup component add rustfmt clippy
}

install_packages() {
    if ! command -v dpkg-query >/dev/null; then
        echo "setup: this is not Debian; make sure that you have the equivalents of:" $packages >&2
        return
    fi
    missing=
    for package in $packages; do
        is_installed "$package" || missing="$missing $package"
    done
    [ -n "$missing" ] || return 0
    [ "$(id -u)" = 0 ] || command -v sudo >/dev/null || die "ask root to run: apt-get install$missing"

    echo "setup: installing$missing" >&2
    as_root apt-get update --quiet --quiet
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --quiet --no-install-recommends $missing
    # Debian starts these as services. cutline and its tests only want the programs, and start their own.
    for package in $missing; do
        case $package in etcd-server | slurmctld | slurmd | munge | prometheus) stop_service "${package%-server}" ;; esac
        [ "$package" != openssh-server ] || stop_service ssh
    done
}

check_rust "$@"
install_packages
[ "${1:-}" = build ] || for mpi in mpich mpich4 openmpi5; do "$(dirname "$0")/install-mpi.sh" $mpi; done
