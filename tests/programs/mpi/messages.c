/* Point-to-point messages: every mode of sending, every kind of probe, and datatypes with gaps and offsets. */
#define STEPS 300
#include "exercise.h"

#include <malloc.h>

enum { SIDE = 16, COUNT_MAX = 200000 };
static double sent[COUNT_MAX], received[COUNT_MAX];

/* Which ranks' messages come first may differ, but each rank's own come in order. */
static void wildcards(void) {
    int next[64] = {0};
    for (int i = 0; i < 20 * (rank == 0 ? size - 1 : 1); i++) {
        MPI_Status status;
        int value = i;
        if (rank > 0) {
            MPI_Send(&value, 1, MPI_INT, 0, i % 3, WORLD);
            continue;
        }
        MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &status);
        REQUIRE(value == next[status.MPI_SOURCE]++ && status.MPI_TAG == value % 3);
    }
    dawdle();
    MPI_Barrier(WORLD);
}

static void probes(int count) {
    MPI_Request requests[2];
    MPI_Status status;
    MPI_Message message;
    int found = 0, length;
    MPI_Isend(sent, count, MPI_DOUBLE, right, 1, WORLD, &requests[0]);
    dawdle();
    MPI_Issend(sent + 1, count - 1, MPI_DOUBLE, right, 2, WORLD, &requests[1]);
    MPI_Probe(left, 2, WORLD, &status);
    MPI_Get_count(&status, MPI_DOUBLE, &length);
    REQUIRE(length == count - 1);
    while (!found) MPI_Iprobe(MPI_ANY_SOURCE, 1, WORLD, &found, &status);
    REQUIRE(status.MPI_SOURCE == left);

    MPI_Mprobe(left, 2, WORLD, &message, &status);
    dawdle();
    MPI_Iprobe(left, 2, WORLD, &found, &status);
    REQUIRE(!found);
    MPI_Mrecv(received, length, MPI_DOUBLE, &message, &status);
    REQUIRE(status.MPI_SOURCE == left && status.MPI_TAG == 2);
    note(received, length * sizeof(double));
    MPI_Recv(received, count, MPI_DOUBLE, left, 1, WORLD, &status);
    note(received, count * sizeof(double));
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    dawdle();
    MPI_Barrier(WORLD);
}

/* Sends a part of a square by a persistent request, and receives it in each of the three ways. */
static void halo(int rows, int columns) {
    int shape[2] = {SIDE, SIDE}, part[2] = {rows, columns}, corner[2] = {SIDE - rows, SIDE - columns};
    MPI_Datatype edge;
    MPI_Request send, receive;
    MPI_Message message;
    MPI_Type_create_subarray(2, shape, part, corner, MPI_ORDER_C, MPI_DOUBLE, &edge);
    MPI_Type_commit(&edge);
    MPI_Send_init(sent, 1, edge, right, 3, WORLD, &send);
    for (int way = 0; way < 3; way++) {
        fill(sent, SIDE * SIDE, digest);
        MPI_Start(&send);
        if (way > 0) MPI_Mprobe(left, 3, WORLD, &message, MPI_STATUS_IGNORE);
        receive = MPI_REQUEST_NULL;
        if (way == 0) MPI_Irecv(received, 1, edge, left, 3, WORLD, &receive);
        if (way == 1) MPI_Imrecv(received, 1, edge, &message, &receive);
        if (way == 2) MPI_Mrecv(received, 1, edge, &message, MPI_STATUS_IGNORE);
        MPI_Wait(&receive, MPI_STATUS_IGNORE);
        MPI_Wait(&send, MPI_STATUS_IGNORE);
        note(received, SIDE * SIDE * sizeof(double));
    }
    MPI_Request_free(&send);
    MPI_Type_free(&edge);
    dawdle();
}

/* Datatypes that are made, sent and freed give their memory back. */
static void require_no_leak(void) {
    enum { ROUNDS = 2000, BLOCKS = 100 };
    int places[BLOCKS];
    for (int i = 0; i < BLOCKS; i++) places[i] = i * i;
    long before = mallinfo2().uordblks;
    for (int round = 0; round < ROUNDS; round++) {
        MPI_Datatype scattered;
        MPI_Request request;
        MPI_Type_create_indexed_block(BLOCKS, 1, places, MPI_DOUBLE, &scattered);
        MPI_Type_commit(&scattered);
        MPI_Isend(sent, 1, scattered, rank, 7, WORLD, &request);
        MPI_Type_free(&scattered);
        MPI_Recv(received, BLOCKS, MPI_DOUBLE, rank, 7, WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    REQUIRE((long)mallinfo2().uordblks - before < ROUNDS * (long)sizeof places);
}

static void buffered(void) {
    static char space[1000 * sizeof(double) + MPI_BSEND_OVERHEAD];
    void *detached;
    int length;
    MPI_Buffer_attach(space, sizeof space);
    MPI_Bsend(sent, 1000, MPI_DOUBLE, left, 4, WORLD);
    dawdle();
    MPI_Recv(received, 1000, MPI_DOUBLE, right, 4, WORLD, MPI_STATUS_IGNORE);
    MPI_Buffer_detach(&detached, &length);
    note(received, 1000 * sizeof(double));
}

static void mishaps(void) {
    MPI_Request request;
    MPI_Status status;
    int cancelled, kind;
    MPI_Irecv(received, 1, MPI_DOUBLE, MPI_ANY_SOURCE, 99, WORLD, &request);
    dawdle();
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &cancelled);
    REQUIRE(cancelled);

    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Isend(sent, 9, MPI_DOUBLE, right, 5, WORLD, &request);
    MPI_Error_class(MPI_Recv(received + SIDE * SIDE, 4, MPI_DOUBLE, left, 5, WORLD, &status), &kind);
    REQUIRE(kind == MPI_ERR_TRUNCATE);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_ARE_FATAL);
    /* It has been received, so it is too late. */
    MPI_Barrier(WORLD);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &cancelled);
    REQUIRE(!cancelled);
}

static void step(int number) {
    int count = number % 10 == 0 ? COUNT_MAX : 1 + number * number % 5000;
    fill(sent, count, number);
    wildcards();
    probes(count);
    halo(1, SIDE);
    halo(SIDE, 2);
    buffered();
    if (number == 100) require_no_leak();
    mishaps();
    MPI_Sendrecv(sent, count, MPI_DOUBLE, rank, 6, received, count, MPI_DOUBLE, rank, 6, WORLD, MPI_STATUS_IGNORE);
    REQUIRE(memcmp(sent, received, count * sizeof(double)) == 0);
    dawdle();
}
