#!/bin/bash
# Runs the coupled climate model under plain mpirun, then under cutline while a node is destroyed, and
# compares the results. Usage: demo.sh CUTLINE EXAMPLES_FOLDER; `make demo` builds both first.
set -euo pipefail

cutline=$(realpath "$1")
examples=$(realpath "$2")
scratch=$(mktemp --directory --tmpdir cutline-demo-XXXXXX)
events=$scratch/events
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$scratch"' EXIT

# About the same time on a laptop as on a server.
if (($(nproc) >= 12)); then ranks=6 days=200; else ranks=2 days=60; fi
model=(-n $ranks ./ocean $days : -n $ranks ./atmosphere)

say() {
    if [ -t 1 ]; then printf '\n\033[1m%s\033[0m\n' "$*"; else printf '\n%s\n' "$*"; fi
}

enter() {
    mkdir "$scratch/$1"
    cd "$scratch/$1"
    cp "$examples/ocean" "$examples/atmosphere" .
}

# await FILE PATTERN: until the file holds the pattern.
await() {
    until grep --quiet --no-messages "$2" "$1"; do
        kill -0 $job 2>/dev/null || { echo "demo: the job ended too soon" >&2; exit 1; }
        sleep 0.05
    done
}

# field NAME PATTERN...: from the newest event that holds every pattern.
field() {
    local name=$1 lines
    lines=$(<"$events")
    for pattern in "${@:2}"; do lines=$(grep "$pattern" <<<"$lines"); done
    tail -n 1 <<<"$lines" | sed -E "s/.*\"$name\":\"?([^\",}]*).*/\1/"
}

say "1. The plain run:  mpirun ${model[*]}"
enter plain
mpirun --allow-run-as-root --oversubscribe --bind-to none "${model[@]}" | tee output

protection=(--local-nodes 4 --spares 1 --interval 2s)
say "2. The same programs, protected:  cutline run ${protection[*]} ${model[*]}"
enter protected
mkfifo ../live
tee output <../live &
"$cutline" run --allow-memory-store --dir ../state --events "$events" "${protection[@]}" "${model[@]}" >../live &
job=$!

await output "day *$((days / 20 * 10)) "
await "$events" snapshot_committed
node=$(field node rank_started '"rank":0[,}]')
say "   Destroying $node, which runs rank 0: SIGKILL to all its processes, and its disk wiped."
kill -KILL -- "-$(field pid node_up "\"$node\"")"
rm -rf "$(field store node_up "\"$node\"")"
await "$events" restore_finished
wait $job
wait

say "3. The results"
cd "$scratch"
for file in output ocean.history atmosphere.history; do
    sha256sum {plain,protected}/$file
done
diff --recursive plain protected
say "Identical, bit for bit. The job lost $node and went on from snapshot $(field snapshot restore_finished)."
