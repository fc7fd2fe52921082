/* Rank 0 reads a number a step from standard input and shares it. Every rank answers on both of its
 * streams, writing each line in two halves with a pause between them, and ends on a line without an end. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    long number = 0, sum = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    /* Unbuffered, so that a cut can fall anywhere in the input. */
    setvbuf(stdin, NULL, _IONBF, 0);
    for (;;) {
        if (rank == 0 && scanf("%ld", &number) != 1) number = -1;
        MPI_Bcast(&number, 1, MPI_LONG, 0, MPI_COMM_WORLD);
        if (number < 0) break;
        dprintf(STDOUT_FILENO, "rank %d: heard %ld,", rank, number);
        pace();
        dprintf(STDOUT_FILENO, " sum %ld\n", sum += number);
        fprintf(stderr, "rank %d: aside %ld\n", rank, number);
    }
    MPI_Finalize();
    if (rank == 0) fprintf(stderr, "the end");
}
