/* Rank 0 prints 30 MB: short lines, every byte value, and lines longer than any buffer. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 3000; step++) {
        int length = step % 500 == 20 ? 3 << 20 : step * 37 % 8000;
        for (int i = 0; rank == 0 && i < length; i++) putchar(length > 8000 ? 'a' + i % 26 : (i * 7 + step) % 128);
        pace();
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
