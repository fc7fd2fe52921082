/* Moves many structures that have gaps by each one-sided call, and by a partitioned message. Prints what went wrong.
 * Two ranks, and MPI 4. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD

enum { ROOM = 1 << 20, DATA_BYTES = 250000, UNTOUCHED = 0x55 };
enum { PUT, PUT_C, RPUT, RPUT_C, GET, GET_C, RGET, RGET_C, PARTITIONED, FETCH, FETCH_C, RFETCH, RFETCH_C, WAYS };

/* A window's first half is read, and its second is written. */
static char exposed[2 * ROOM], packed[ROOM], expected[ROOM], *const out = exposed, *const in = exposed + ROOM;
static int rank;
static MPI_Win window;

static void move(int way, int peer, int count, MPI_Datatype type) {
    MPI_Request both[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
    MPI_Status statuses[2];
#define PUTTING out, count, type, peer, ROOM, count, type, window
#define GETTING in, count, type, peer, 0, count, type, window
#define FETCHING NULL, 0, type, in, count, type, peer, 0, count, type, MPI_NO_OP, window
    MPI_Barrier(WORLD);
    MPI_Win_lock_all(0, window);
    if (way == PUT) MPI_Put(PUTTING);
    if (way == PUT_C) MPI_Put_c(PUTTING);
    if (way == RPUT) MPI_Rput(PUTTING, both);
    if (way == RPUT_C) MPI_Rput_c(PUTTING, both);
    if (way == GET) MPI_Get(GETTING);
    if (way == GET_C) MPI_Get_c(GETTING);
    if (way == RGET) MPI_Rget(GETTING, both);
    if (way == RGET_C) MPI_Rget_c(GETTING, both);
    if (way == FETCH) MPI_Get_accumulate(FETCHING);
    if (way == FETCH_C) MPI_Get_accumulate_c(FETCHING);
    if (way == RFETCH) MPI_Rget_accumulate(FETCHING, both);
    if (way == RFETCH_C) MPI_Rget_accumulate_c(FETCHING, both);
    if (way == PARTITIONED) {
        MPI_Precv_init(in, count, 1, type, peer, 0, WORLD, MPI_INFO_NULL, &both[0]);
        MPI_Psend_init(out, 1, count, type, peer, 0, WORLD, MPI_INFO_NULL, &both[1]);
        MPI_Startall(2, both);
        MPI_Pready(0, both[1]);
    }
    MPI_Waitall(2, both, statuses);
    if (way == PARTITIONED) MPI_Request_free(&both[0]), MPI_Request_free(&both[1]);
    MPI_Win_unlock_all(window);
    MPI_Barrier(WORLD);
}

static void check(const char *name, MPI_Datatype type, int ways) {
    int size, written = 0, read = 0;
    MPI_Type_commit(&type);
    MPI_Type_size(type, &size);
    int count = (DATA_BYTES + size - 1) / size;
    memset(expected, UNTOUCHED, ROOM);
    MPI_Pack(out, count, type, packed, ROOM, &written, WORLD);
    MPI_Unpack(packed, written, &read, expected, count, type, WORLD);
    for (int way = 0; way < ways; way++) {
        for (int other = 0; other < 2; other++) {
            memset(in, UNTOUCHED, ROOM);
            move(way, rank ^ other, count, type);
            if (memcmp(in, expected, ROOM) != 0) printf("%s, way %d, other %d\n", name, way, other), fflush(stdout);
        }
    }
}

static MPI_Datatype structure(int doubles, MPI_Aint doubles_at, MPI_Aint int_at, MPI_Aint extent) {
    MPI_Datatype fields, padded, types[] = {MPI_DOUBLE, MPI_INT};
    MPI_Type_create_struct(2, (int[]){doubles, 1}, (MPI_Aint[]){doubles_at, int_at}, types, &fields);
    MPI_Type_create_resized(fields, 0, extent, &padded);
    return padded;
}

int main(int argc, char **argv) {
    MPI_Datatype particle, some, block, pairs;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    for (int i = 0; i < ROOM; i++) out[i] = i % 251;
    MPI_Win_create(exposed, sizeof exposed, 1, MPI_INFO_NULL, WORLD, &window);
    /* An accumulate must be of one predefined datatype. */
    check("particles", particle = structure(3, 0, 24, 32), FETCH);
    check("a gap at the start", structure(1, 8, 16, 24), FETCH);
    check("fields out of order", structure(1, 8, 0, 16), FETCH);
    check("no gap", structure(1, 0, 8, 12), FETCH);
    MPI_Type_vector(5000, 2, 3, particle, &some);
    check("two particles of three", some, FETCH);
    MPI_Type_create_subarray(2, (int[]){100, 120}, (int[]){90, 100}, (int[]){3, 7}, MPI_ORDER_C, particle, &block);
    check("a block of particles", block, FETCH);
    check("pairs", MPI_DOUBLE_INT, WAYS);
    check("short pairs", MPI_SHORT_INT, WAYS);
    MPI_Type_contiguous(1000, MPI_DOUBLE_INT, &pairs);
    check("rows of pairs", pairs, WAYS);
    MPI_Win_free(&window);
    MPI_Finalize();
}
