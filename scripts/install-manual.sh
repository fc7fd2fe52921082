#!/bin/sh
# Copies the manual and the examples, laid out as in the repository so that their links hold. Usage: install-manual.sh DIRECTORY
set -eu

mkdir -p "$1"
for part in README.md CHANGELOG.md CONTRIBUTING.md LICENSE docs examples; do
    cp -R --preserve=mode "$(dirname "$0")/../$part" "$1"
    chmod -R u=rwX,go=rX "$1/$part"
done
