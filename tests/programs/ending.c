/* ending HOW: all ranks meet, rank 0 says so, and at the cue "end" the last rank ends in the given way.
 *     exit      with code 7, without MPI_Finalize      abort    MPI_Abort with code 9
 *     late      with code 5, after MPI_Finalize        crash    by SIGSEGV
 */
#include "cues.h"

#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char **argv) {
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (rank == 0) puts("running");
    MPI_Barrier(MPI_COMM_WORLD);

    const char *how = rank == ranks - 1 ? argv[1] : "";
    await_cue("end");
    if (!strcmp(how, "exit")) exit(7);
    if (!strcmp(how, "abort")) MPI_Abort(MPI_COMM_WORLD, 9);
    if (!strcmp(how, "crash")) raise(SIGSEGV);
    MPI_Finalize();
    return strcmp(how, "late") ? 0 : 5;
}
