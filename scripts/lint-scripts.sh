#!/bin/sh
# Checks the manual, lints the shell and Python files that have been added since release 4b149fb3, and type-checks the Python outside tests/.
set -eu
cd "$(dirname "$0")/.."

python3 scripts/check-docs.py

release=4b149fb3
if ! git cat-file -e "$release" 2>/dev/null; then
    echo "lint: scripts are not checked, because this tree has no history to tell the new ones by" >&2
    exit 0
fi

added() {
    git diff --name-only --find-renames --diff-filter=A "$release" -- "$@"
}

added '*.sh' '*.sbatch' | xargs --no-run-if-empty shellcheck --external-sources
[ -n "$(added '*.py')" ] || exit 0

tools=build/lint
if [ ! -x $tools/bin/mypy ]; then
    /usr/bin/python3 -m venv --clear $tools
    $tools/bin/pip install --quiet 'ruff==0.17.*' mypy
fi
added '*.py' | xargs $tools/bin/ruff check --no-cache
added '*.py' ':!tests' | xargs --no-run-if-empty $tools/bin/mypy --strict --cache-dir $tools/cache
