#!/bin/sh
# Prints how long a restore takes when each of 8 ranks has appended to FILES logs since the commit.
# Usage: restore-time.sh CUTLINE FILES, in the directory whose file system is to be measured.
set -eu

cutline=$(realpath "$1")
place=$(mktemp -d "$PWD/restore-time.XXXXXX")
trap 'rm -rf "$place"' EXIT
mkdir "$place/work" "$place/cues"
cd "$place/work"
mpicc -x c -o ../model - <<'END'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **arguments) {
    int rank;
    char name[32];
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 1; step <= 2; step++) {
        for (int file = 0; file < atoi(arguments[1]); file++) {
            sprintf(name, "log.%d.%d", rank, file);
            int log = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
            dprintf(log, "line %d\n", step);
            close(log);
        }
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) printf("step %d\n", step), fflush(stdout);
        sprintf(name, "../cues/%d", step);
        while (access(name, F_OK)) usleep(20000);
    }
    return MPI_Finalize();
}
END
"$cutline" run --dir ../state --events ../events --exclude "$place/cues" --local-nodes 4 --spares 0 --interval off \
    -n 8 ../model "$2" >../printed 2>../warned &
job=$!
await() {
    until grep -qs "$1" "$2"; do
        kill -0 $job || { cat ../warned && exit 1; }
        sleep 0.05
    done
}
await 'step 1' ../printed
"$cutline" snapshot --dir ../state >/dev/null
touch ../cues/1
await 'step 2' ../printed
kill -9 "$(sed -n 's/.*"rank_started","rank":1,.*"pid":\([0-9]*\).*/\1/p' ../events)"
await '"restore_finished","snapshot":1' ../events
touch ../cues/2
wait $job
[ "$(cat log.* | wc -l)" = $((16 * $2)) ]
awk -F '[:,]' -v files=$((8 * $2)) '/restore_started/ { began = $2 } /restore_finished/ { took = $2 - began }
    END { printf "%d files: %.2f s\n", files, took }' ../events
