/* Every kind of collective, at sizes on both sides of the points where an MPI changes its algorithm. */
#define STEPS 300
#include "exercise.h"

enum { COUNT_MAX = 70000 };
static double mine[COUNT_MAX], result[COUNT_MAX];

static void subtract(void *from, void *onto, int *count, MPI_Datatype *type) {
    (void)type;
    for (int i = 0; i < *count; i++) ((double *)onto)[i] = ((double *)from)[i] - ((double *)onto)[i] / 3;
}

static void reductions(int count, int root) {
    MPI_Allreduce(mine, result, count, MPI_DOUBLE, MPI_SUM, WORLD);
    note(result, count * sizeof(double));
    dawdle();
    MPI_Reduce(mine, result, count, MPI_DOUBLE, MPI_SUM, root, WORLD);
    note(result, count * sizeof(double));
    dawdle();
    MPI_Scan(mine, result, count, MPI_DOUBLE, MPI_SUM, WORLD);
    note(result, count * sizeof(double));
    dawdle();
    MPI_Exscan(mine, result, count, MPI_DOUBLE, MPI_SUM, WORLD);
    if (rank > 0) note(result, count * sizeof(double));
    MPI_Reduce_scatter_block(mine, result, count / size, MPI_DOUBLE, MPI_SUM, WORLD);
    note(result, count / size * sizeof(double));
    dawdle();

    MPI_Op in_order;
    MPI_Op_create(subtract, 0, &in_order);
    MPI_Allreduce(mine, result, count, MPI_DOUBLE, in_order, WORLD);
    note(result, count * sizeof(double));
    MPI_Op_free(&in_order);
}

static void movements(int count, int root) {
    int share = count / size;
    MPI_Alltoall(mine, share, MPI_DOUBLE, result, share, MPI_DOUBLE, WORLD);
    note(result, count * sizeof(double));
    dawdle();
    MPI_Allgather(mine, share, MPI_DOUBLE, result, share, MPI_DOUBLE, WORLD);
    note(result, count * sizeof(double));
    dawdle();
    MPI_Scatter(mine, share, MPI_DOUBLE, result, share, MPI_DOUBLE, root, WORLD);
    note(result, share * sizeof(double));
    MPI_Bcast(mine, count, MPI_DOUBLE, root, WORLD);
    note(mine, count * sizeof(double));
    dawdle();
}

/* A transpose as spectral codes write it: each peer's share is a subarray that starts at an offset. */
static void transpose(void) {
    int ones[64], zeros[64] = {0}, shape[2] = {size, 6}, row[2] = {1, 6};
    MPI_Datatype rows[64];
    for (int peer = 0; peer < size; peer++) {
        ones[peer] = 1;
        MPI_Type_create_subarray(2, shape, row, (int[]){peer, 0}, MPI_ORDER_C, MPI_DOUBLE, &rows[peer]);
        MPI_Type_commit(&rows[peer]);
    }
    MPI_Alltoallw(mine, ones, zeros, rows, result, ones, zeros, rows, WORLD);
    note(result, size * 6 * sizeof(double));
    for (int peer = 0; peer < size; peer++) MPI_Type_free(&rows[peer]);
}

static void nonblocking(int count) {
    MPI_Request requests[2];
    MPI_Iallreduce(mine, result, count, MPI_DOUBLE, MPI_SUM, WORLD, &requests[0]);
    MPI_Ibarrier(WORLD, &requests[1]);
    dawdle();
    /* Rank 1 receives only after the barrier, so rank 0 has to drive that from inside its send. */
    if (rank == 0) MPI_Ssend(NULL, 0, MPI_INT, 1, 0, WORLD);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    note(result, count * sizeof(double));
    dawdle();
}

static void step(int number) {
    static const int counts[] = {1, 3, 16, 200, 1000, 9000, COUNT_MAX};
    int count = counts[number % 7], root = number % size;
    fill(mine, count + size * 6 > COUNT_MAX ? COUNT_MAX : count + size * 6, number);
    memset(result, 0, sizeof result);
    reductions(count, root);
    nonblocking(count);
    transpose();
    movements(count, root);
    MPI_Barrier(WORLD);
    dawdle();
}
