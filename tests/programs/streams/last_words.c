/* The last rank prints more than a pipe holds, writes the file "result", and ends the job with MPI_Abort and the code
 * that is its argument. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (rank == size - 1) {
        for (int line = 0; line < 40000; line++) printf("line %d\n", line);
        FILE *result = fopen("result", "w");
        fputs("42\n", result);
        fclose(result);
        MPI_Abort(MPI_COMM_WORLD, atoi(argv[1]));
    }
    MPI_Barrier(MPI_COMM_WORLD);
}
