/* Repeats a send with the same rank and tag while all else changes: the communicator that lies at one address, the
 * datatype, the length and the mode. Prints a checksum of what arrives, and from whom. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>

enum { WORDS = 9000, TAG = 7 };

int main(int argc, char **argv) {
    static int out[2 * WORDS + 2], in[WORDS];
    int world_rank, ranks, rank, offset = 2;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_Datatype types[4] = {MPI_INT};
    MPI_Type_contiguous(1, MPI_INT, &types[1]);
    MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &types[2]);
    MPI_Type_create_indexed_block(1, 1, &offset, MPI_INT, &types[3]);
    for (int i = 1; i < 4; i++) MPI_Type_commit(&types[i]);
    const int counts[] = {1, 1, 0, 5, 6, 7, 300, WORDS};
    unsigned long sum = 0, total;

    for (int round = 0; round < 60; round++) {
        MPI_Comm circle;
        MPI_Comm_split(MPI_COMM_WORLD, 0, round % 3 ? (world_rank + round) % ranks : -world_rank, &circle);
        MPI_Comm_rank(circle, &rank);
        for (int step = 0; step < 96; step++) {
            int count = counts[step % 8], to = (rank + 1) % ranks, got;
            MPI_Datatype type = types[step / 8 % 4];
            MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
            MPI_Status status;
            for (int i = 0; i < 2 * count + 2; i++) out[i] = (round * 96 + step) * ranks + world_rank + 31 * i;
            MPI_Irecv(in, WORDS, MPI_INT, step % 5 ? (rank + ranks - 1) % ranks : MPI_ANY_SOURCE, TAG, circle, &requests[0]);
            if (step / 32 == 0) MPI_Send(out, count, type, to, TAG, circle);
            if (step / 32 == 1) MPI_Isend(out, count, type, to, TAG, circle, &requests[1]);
            if (step / 32 == 2) MPI_Issend(out, count, type, to, TAG, circle, &requests[1]);
            MPI_Wait(&requests[0], &status);
            MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
            MPI_Get_count(&status, MPI_INT, &got);
            sum = sum * 1000003 + got * ranks + status.MPI_SOURCE;
            for (int i = 0; i < got; i++) sum = sum * 31 + in[i];
            if (step % 4 == 0) pace();
        }
        MPI_Comm_free(&circle);
    }
    MPI_Reduce(&sum, &total, 1, MPI_UNSIGNED_LONG, MPI_BXOR, 0, MPI_COMM_WORLD);
    if (world_rank == 0) printf("%lx\n", total);
    MPI_Finalize();
}
