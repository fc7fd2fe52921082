/* Corners of MPI in which a plain run and a run over libfabric could differ. The argument names one. Two ranks,
 * unless it says otherwise. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <malloc.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "cues.h"

#define WORLD MPI_COMM_WORLD
#define IGNORE MPI_STATUS_IGNORE

#ifdef MPICH
#define IS_MPICH 1
#else
#define IS_MPICH 0
#endif

enum { ROOM = 200000 };

static int rank, out[ROOM], in[ROOM];
static MPI_Datatype column;

static int count_in(MPI_Status *status) {
    int count;
    MPI_Get_count(status, MPI_INT, &count);
    return count;
}

/* MPI forbids this, but Fortran does it whenever it passes a row of an array. */
static void reused_buffer(void) {
    MPI_Barrier(WORLD);
    if (rank == 0) puts("waiting"), fflush(stdout);
    await_cue("send");
    for (int count = 5000; count > 0; count /= 10) {
        MPI_Request request;
        for (int i = 0; i < count; i++) out[i] = count;
        if (rank == 1) MPI_Isend(out, count, MPI_INT, 0, 0, WORLD, &request);
        memset(out, 0, sizeof out);
        if (rank == 1) MPI_Wait(&request, IGNORE);
        if (rank == 0) MPI_Recv(in, count, MPI_INT, 1, 0, WORLD, IGNORE), printf("%d\n", in[count - 1]);
    }
}

static void restarted_buffered_send(void) {
    MPI_Buffer_attach(malloc(8 << 20), 8 << 20);
    for (int count = 2; count <= 20000; count *= 100) {
        MPI_Request sends[2];
        MPI_Status status;
        MPI_Bsend_init(out, count, MPI_INT, 0, 0, WORLD, &sends[0]);
        MPI_Bsend_init(out, 1, column, 0, 1, WORLD, &sends[1]);
        for (int step = 0; rank == 1 && step < 4; step++) {
            for (int i = 0; i < ROOM; i++) out[i] = step * ROOM + i;
            MPI_Startall(2, sends);
            MPI_Waitall(2, sends, (MPI_Status[2]){0});
        }
        for (int step = 0; rank == 0 && step < 8; step++) {
            MPI_Recv(in, ROOM, MPI_INT, 1, step % 2, WORLD, &status);
            printf("%d numbers, the second is %d\n", count_in(&status), in[1]);
        }
        MPI_Request_free(&sends[0]), MPI_Request_free(&sends[1]);
    }
    MPI_Barrier(WORLD);
}

/* The sender makes no other MPI call. It hears by a file that each message has been received. */
static void only_buffered_sends(void) {
    static char buffer[4 * (5000 + MPI_BSEND_OVERHEAD)];
    MPI_Buffer_attach(buffer, sizeof buffer);
    MPI_Barrier(WORLD);
    for (int step = 0; step < 100; step++) {
        if (rank == 0) {
            MPI_Recv(in, 200, MPI_INT, 1, 0, WORLD, IGNORE), printf("%d\n", in[0]);
            fclose(fopen("received", "w"));
        } else {
            out[0] = step, MPI_Bsend(out, 200, MPI_INT, 0, 0, WORLD);
            while (unlink("received")) usleep(1000);
        }
    }
}

/* Rank 0 waits for a flag in its own window, in one way after another. */
static void own_window(void) {
    long *flag, one = 1, sent = 0, polls = 0;
    MPI_Win window;
    MPI_Request request;
    MPI_Win_allocate(sizeof(long), sizeof(long), MPI_INFO_NULL, WORLD, &flag, &window);
    *flag = 0;
    void *library = getenv("BY_HAND") ? dlopen("libmpi.so.40", RTLD_NOW) : RTLD_DEFAULT;
    int (*flush)(int, MPI_Win) = dlsym(library, "MPI_Win_flush"), (*unlock)(int, MPI_Win) = dlsym(library, "MPI_Win_unlock");
    int (*synchronize)(MPI_Win) = dlsym(library, "MPI_Win_sync");
    for (int way = 0; way < 5; way++) {
        /* Across a network, MPICH hangs in these ways in a plain run too. */
        if (IS_MPICH && (way == 2 || way == 3) && !getenv("EVERY_WAY")) continue;
        MPI_Barrier(WORLD), sent++;
        if (way < 4 || rank == 1) MPI_Win_lock_all(0, window);
        if (rank == 1) usleep(100000), MPI_Accumulate(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, window);
        for (long seen = 0; rank == 0 && seen < sent;) {
            /* An MPI that fails here may grow with every call. */
            if (++polls % 4096 == 0 && mallinfo2().uordblks > 256 << 20) MPI_Abort(WORLD, 99);
            if (way == 4) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
            if (way == 0 || way == 4) MPI_Get(&seen, 1, MPI_LONG, 0, 0, 1, MPI_LONG, window);
            if (way == 1) MPI_Fetch_and_op(&one, &seen, MPI_LONG, 0, 0, MPI_NO_OP, window);
            if (way <= 1) flush(0, window);
            if (way == 2) MPI_Rget(&seen, 1, MPI_LONG, 0, 0, 1, MPI_LONG, window, &request), MPI_Wait(&request, IGNORE);
            if (way == 3) synchronize(window), seen = *(volatile long *)flag;
            if (way == 4) unlock(0, window);
        }
        if (way < 4 || rank == 1) MPI_Win_unlock_all(window);
        if (rank == 0) printf("seen in way %d\n", way), fflush(stdout);
    }
    MPI_Win_free(&window);
}

/* The last message of each phase is never received. */
static void freed_communicator(void) {
    for (int phase = 0; phase < 3; phase++) {
        MPI_Comm group;
        MPI_Comm_dup(WORLD, &group);
        for (int step = 0; rank == 1 && step < 3; step++) out[0] = 100 * phase + step, MPI_Send(out, 1, MPI_INT, 0, 0, group);
        for (int step = 0; rank == 0 && step < 2; step++) MPI_Recv(in, 1, MPI_INT, 1, 0, group, IGNORE), printf("%d\n", in[0]);
        MPI_Barrier(group);
        MPI_Comm_free(&group);
    }
}

/* Four ranks. The last sends more than its credit covers, so some is still on its way when the next communicator is made. */
static void late_for_a_freed_communicator(void) {
    for (int phase = 0; phase < 5; phase++) {
        MPI_Comm group;
        MPI_Comm_dup(WORLD, &group);
        out[0] = phase;
        if (rank == 3) MPI_Send(out, 1000, MPI_INT, 0, 0, group);
        if (rank == 0) MPI_Recv(in, 1000, MPI_INT, MPI_ANY_SOURCE, 0, group, IGNORE), printf("%d\n", in[0]);
        if (rank == 0) MPI_Comm_free(&group);
        MPI_Barrier(WORLD);
        for (int step = 0; rank == 3 && step < 140; step++) MPI_Send(out, 1000, MPI_INT, 0, 0, group);
        if (rank != 0) MPI_Comm_free(&group);
    }
}

/* As Julia takes them: from the library itself, past whatever is preloaded. */
static void matched_receive_by_hand(void) {
    Dl_info library;
    MPI_Message message;
    MPI_Request request;
    dladdr(dlsym(RTLD_NEXT, "PMPI_Get_version"), &library);
    void *handle = dlopen(library.dli_fname, RTLD_NOW);
    __typeof__(MPI_Mrecv) *receive = dlsym(handle, "MPI_Mrecv");
    __typeof__(MPI_Imrecv) *begin = dlsym(handle, "MPI_Imrecv");
    for (int step = 0; step < 2; step++) {
        for (int i = 0; i < 4; i++) out[i] = 10 * step + i + 1;
        if (rank == 1) MPI_Send(out, 4, MPI_INT, 0, 0, WORLD);
        if (rank == 1) continue;
        MPI_Mprobe(1, 0, WORLD, &message, IGNORE);
        if (step == 0) receive(in, 1, column, &message, IGNORE);
        else begin(in, 1, column, &message, &request), MPI_Wait(&request, IGNORE);
        printf("%d %d %d %d\n", in[0], in[2], in[4], in[6]);
    }
}

static void truncation(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (int i = 0; i < ROOM; i++) out[i] = i + 1;
    for (int step = 0; step < 4; step++) {
        MPI_Status status;
        int class;
        if (rank == 1) MPI_Ssend(out, step < 2 ? 1001 : 100000, MPI_INT, 0, 7 + step, WORLD);
        if (rank == 1) continue;
        memset(in, 0, sizeof in);
        MPI_Error_class(MPI_Recv(in, step % 2 ? 1 : 10, step % 2 ? column : MPI_INT, 1, MPI_ANY_TAG, WORLD, &status), &class);
        printf("truncated: %d, tag %d, %d %d\n", class == MPI_ERR_TRUNCATE, status.MPI_TAG, in[0], in[2]);
        /* MPICH's depends on the network. */
        if (!IS_MPICH) printf("count %d\n", count_in(&status));
    }
    /* In a plain run MPICH's last send can fail if the receiver closes its socket first. */
    if (IS_MPICH && !getenv("CUTLINE_HOST_NAME")) MPI_Barrier(WORLD);
}

static void leaks(void) {
    enum { STEPS = 3000, WARM_UP = 500 };
    const char *kinds[] = {"matched", "empty", "cancelled", "buffered", "fetched"};
    MPI_Win window;
    MPI_Win_create(out, sizeof out, sizeof(int), MPI_INFO_NULL, WORLD, &window);
    MPI_Buffer_attach(malloc(8 << 20), 8 << 20);
    MPI_Win_lock_all(0, window);
    /* Across a network, MPICH keeps the datatype of each fetch in a plain run too. */
    for (int kind = 0; kind < 5 - IS_MPICH; kind++) {
        long before = 0;
        for (int step = -WARM_UP; step < STEPS; step++) {
            MPI_Request request;
            MPI_Message message;
            MPI_Datatype fresh;
            if (step == 0) before = mallinfo2().uordblks + mallinfo2().hblkhd;
            MPI_Type_vector(10, 1, 2, MPI_INT, &fresh), MPI_Type_commit(&fresh);
            if (kind == 0) MPI_Isend(out, 2, MPI_INT, rank, 0, WORLD, &request), MPI_Mprobe(rank, 0, WORLD, &message, IGNORE);
            if (kind == 0) MPI_Message_c2f(message), MPI_Mrecv(in, 2, MPI_INT, &message, IGNORE), MPI_Wait(&request, IGNORE);
            if (kind == 1) MPI_Sendrecv(out, 0, column, rank, 0, in, 1, column, rank, 0, WORLD, IGNORE);
            if (kind == 2) MPI_Irecv(in, 1, column, rank, 0, WORLD, &request), MPI_Cancel(&request), MPI_Wait(&request, IGNORE);
            if (kind == 3) MPI_Bsend(out, 1, fresh, rank, 0, WORLD), MPI_Recv(in, 10, MPI_INT, rank, 0, WORLD, IGNORE);
            if (kind == 4 && rank == 0) MPI_Get(in, 1, fresh, 1, 0, 1, fresh, window), MPI_Win_flush(1, window);
            MPI_Type_free(&fresh);
        }
        MPI_Barrier(WORLD);
        long lost = ((long)(mallinfo2().uordblks + mallinfo2().hblkhd) - before) / STEPS;
        if (lost > 50) printf("rank %d loses %ld bytes with each %s message\n", rank, lost, kinds[kind]);
    }
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
}

static void leaks_of_communicators(void) {
    enum { STEPS = 300, WARM_UP = 50 };
    for (int kind = 0; kind < 2; kind++) {
        long before = 0;
        for (int step = -WARM_UP; step < STEPS; step++) {
            MPI_Comm group;
            MPI_Win window;
            if (step == 0) before = mallinfo2().uordblks + mallinfo2().hblkhd;
            if (kind == 0) MPI_Comm_dup(WORLD, &group), MPI_Allreduce(out, in, 1, MPI_INT, MPI_SUM, group), MPI_Comm_free(&group);
            if (kind == 1) MPI_Win_create(out, 64, 1, MPI_INFO_NULL, WORLD, &window), MPI_Win_free(&window);
        }
        long lost = ((long)(mallinfo2().uordblks + mallinfo2().hblkhd) - before) / STEPS;
        /* Each window's buffer for short transfers is never given back, and the first rank has had no need of one. */
        if (kind == 1 && rank > 0) continue;
        if (lost > 500) printf("rank %d loses %ld bytes with each %s\n", rank, lost, kind ? "window" : "communicator");
    }
}

/* Two windows are in use at a time, so a buffer that was given back too early would mix up their answers. */
static void leaks_of_windows(void) {
    enum { STEPS = 300, WARM_UP = 50 };
    static long cells[2];
    MPI_Win windows[2];
    long before = 0, one = 1, old;
    MPI_Win_create(&cells[1], sizeof(long), 1, MPI_INFO_NULL, WORLD, &windows[1]);
    for (int step = 0; step < WARM_UP + STEPS; step++) {
        int new = step % 2;
        if (step == WARM_UP) before = mallinfo2().uordblks + mallinfo2().hblkhd;
        cells[new] = step;
        MPI_Win_create(&cells[new], sizeof(long), 1, MPI_INFO_NULL, WORLD, &windows[new]);
        MPI_Win_fence(0, windows[new]);
        MPI_Fetch_and_op(&one, &old, MPI_LONG, 1 - rank, 0, MPI_SUM, windows[new]);
        MPI_Win_fence(0, windows[new]);
        if (old != step || cells[new] != step + 1) printf("step %d finds %ld and leaves %ld\n", step, old, cells[new]);
        MPI_Win_free(&windows[1 - new]);
    }
    long lost = ((long)(mallinfo2().uordblks + mallinfo2().hblkhd) - before) / STEPS;
    if (lost > 500) printf("rank %d loses %ld bytes with each window\n", rank, lost);
    MPI_Win_free(&windows[1]);
}

/* The origin is over 64 KiB of rows, each with a halo ahead of it. */
static void long_fetch_from_rows(void) {
    enum { ROWS = 4, CELLS = 5000, HALO = 3 };
    static int cells[ROWS * CELLS];
    MPI_Datatype row, all;
    MPI_Win window;
    MPI_Type_create_subarray(1, (int[]){HALO + CELLS}, (int[]){CELLS}, (int[]){HALO}, MPI_ORDER_C, MPI_INT, &row);
    MPI_Type_contiguous(ROWS * CELLS, MPI_INT, &all);
    MPI_Type_commit(&row), MPI_Type_commit(&all);
    for (int i = 0; i < ROOM; i++) out[i] = i;
    MPI_Win_create(cells, sizeof cells, sizeof *cells, MPI_INFO_NULL, WORLD, &window);
    MPI_Win_fence(0, window);
    if (rank == 1) MPI_Get_accumulate(out, ROWS, row, in, ROWS * CELLS, MPI_INT, 0, 0, 1, all, MPI_SUM, window);
    MPI_Win_fence(0, window);
    int wrong = 0;
    for (int i = 0; i < ROWS * CELLS; i++) wrong += cells[i] != i + (i / CELLS + 1) * HALO;
    if (rank == 0) printf("%d wrong\n", wrong);
    MPI_Win_free(&window);
    MPI_Type_free(&row), MPI_Type_free(&all);
}

/* Likewise, but each rank copies within itself. Only the rows of the origin and the result have a halo. */
static void long_copies_from_rows(void) {
    enum { ROWS = 4, CELLS = 5000, HALO = 3, ALL = ROWS * CELLS };
    static int cells[ALL];
    const char *ways[] = {"put", "accumulate", "fetching accumulate", "get", "gather", "send"};
    MPI_Datatype row, all;
    MPI_Win window;
    MPI_Type_create_subarray(1, (int[]){HALO + CELLS}, (int[]){CELLS}, (int[]){HALO}, MPI_ORDER_C, MPI_INT, &row);
    MPI_Type_contiguous(ALL, MPI_INT, &all);
    MPI_Type_commit(&row), MPI_Type_commit(&all);
    for (int i = 0; i < ROOM; i++) out[i] = i;
    MPI_Win_create(cells, sizeof cells, sizeof *cells, MPI_INFO_NULL, WORLD, &window);
    for (int way = 0; way < 6; way++) {
        int wrong = 0;
        for (int i = 0; i < ALL; i++) cells[i] = i;
        memset(in, 0, sizeof in);
        MPI_Win_fence(0, window);
        if (way == 0) MPI_Put(out, ROWS, row, rank, 0, 1, all, window);
        if (way == 1) MPI_Accumulate(out, ROWS, row, rank, 0, 1, all, MPI_REPLACE, window);
        if (way == 2) MPI_Get_accumulate(out, ROWS, row, in, ROWS, row, rank, 0, 1, all, MPI_REPLACE, window);
        if (way == 3) MPI_Get(in, ROWS, row, rank, 0, 1, all, window);
        if (way == 4) MPI_Gather(out, ROWS, row, cells, ALL, MPI_INT, 0, MPI_COMM_SELF);
        if (way == 5) MPI_Sendrecv(out, ROWS, row, !rank, 0, cells, ALL, MPI_INT, !rank, 0, WORLD, IGNORE);
        MPI_Win_fence(0, window);
        for (int i = 0; i < ALL; i++) {
            int in_rows = i + (i / CELLS + 1) * HALO;
            wrong += (way != 3 && cells[i] != in_rows) || ((way == 2 || way == 3) && in[in_rows] != i);
        }
        if (wrong) printf("%s: %d wrong\n", ways[way], wrong);
    }
    MPI_Win_free(&window);
    MPI_Type_free(&row), MPI_Type_free(&all);
}

/* Each rank has a displacement unit of its own, and puts a number into each window, whether that is as long as the other or not. */
static void different_units(void) {
    for (int way = 0; way < 4; way++) {
        int count = way & 1 ? 16 : 16 + rank, unit = (rank + 1) * sizeof(int), mine = 10 + rank, *cells = in, all[2][16];
        MPI_Win window;
        if (way & 2) MPI_Win_allocate(count * sizeof(int), unit, MPI_INFO_NULL, WORLD, &cells, &window);
        else MPI_Win_create(cells, count * sizeof(int), unit, MPI_INFO_NULL, WORLD, &window);
        memset(cells, 0, count * sizeof(int));
        MPI_Win_fence(0, window);
        for (int to = 0; to < 2; to++) MPI_Put(&mine, 1, MPI_INT, to, 2 + rank, 1, MPI_INT, window);
        MPI_Win_fence(0, window);
        MPI_Gather(cells, 16, MPI_INT, all, 16, MPI_INT, 0, WORLD);
        for (int i = 0; rank == 0 && i < 32; i++) printf("%d%c", all[i / 16][i % 16], i < 31 ? ' ' : '\n');
        MPI_Win_free(&window);
    }
}

/* One rank's accumulating calls on one cell take effect in order, also if they fill many fragments. */
static void tickets(void) {
    int one = 1, counter = 0, wrong = 0;
    MPI_Win window;
    MPI_Win_create(&counter, sizeof counter, 1, MPI_INFO_NULL, WORLD, &window);
    for (int round = 0; round < 4; round++) {
        if (round < 2) MPI_Win_fence(0, window);
        else if (rank == 0) MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window);
        for (int i = round * 1000; rank == 0 && i < (round + 1) * 1000; i++) MPI_Fetch_and_op(&one, in + i, MPI_INT, 1, 0, MPI_SUM, window);
        if (round < 2) MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
        else if (rank == 0) MPI_Win_unlock(1, window);
    }
    for (int i = 0; i < 4000; i++) wrong += in[i] != i;
    if (rank == 0) printf("%d wrong\n", wrong);
    MPI_Win_free(&window);
}

/* Four ranks. Messages that a probe has taken from any source go into whole rows of an array. */
static void matched_receive_of_rows(void) {
    MPI_Comm ours;
    MPI_Datatype rows;
    MPI_Message message;
    MPI_Comm_dup(WORLD, &ours);
    MPI_Type_create_subarray(2, (int[]){4, 8}, (int[]){2, 8}, (int[]){1, 0}, MPI_ORDER_C, MPI_INT, &rows);
    MPI_Type_commit(&rows);
    for (int i = 0; i < 16; i++) out[i] = i;
    if (rank > 0) MPI_Send(out, 16, MPI_INT, 0, 0, ours), MPI_Ssend(out, 16, MPI_INT, 0, 0, ours);
    for (int i = 0; rank == 0 && i < 6; i++) {
        memset(in, 0, sizeof in);
        MPI_Mprobe(MPI_ANY_SOURCE, 0, ours, &message, IGNORE);
        MPI_Mrecv(in, 1, rows, &message, IGNORE);
        printf("%d\n", in[23]);
    }
    MPI_Type_free(&rows);
    MPI_Comm_free(&ours);
}

/* An accumulate into so many scattered cells that their list does not fit a fragment, and then one into the first of them. */
static void after_scattered_cells(void) {
    enum { CELLS = 5000 };
    static int places[CELLS];
    static struct { double value; int index; } pairs[2 * CELLS + 1], given[CELLS];
    for (int i = 0; i < CELLS; i++) places[i] = 2 * i + (i % 3 == 1), out[i] = given[i].value = given[i].index = i + 1;
    for (int way = 0; way < 4; way++) {
        int has_gaps = way & 2, wrong = 0;
        MPI_Datatype element = has_gaps ? MPI_DOUBLE_INT : MPI_INT, scattered;
        MPI_Request request = MPI_REQUEST_NULL;
        MPI_Win window;
        void *origin = has_gaps ? (void *)given : out, *last = has_gaps ? (void *)(given + CELLS - 1) : out + CELLS - 1;
        memset(in, 0, sizeof in), memset(pairs, 0, sizeof pairs);
        MPI_Type_create_indexed_block(CELLS, 1, places, element, &scattered);
        MPI_Type_commit(&scattered);
        MPI_Win_create(has_gaps ? (void *)pairs : in, has_gaps ? sizeof pairs : sizeof in, 1, MPI_INFO_NULL, WORLD, &window);
        if (rank == 1) {
            MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
            if (way & 1) MPI_Raccumulate(origin, CELLS, element, 0, 0, 1, scattered, MPI_REPLACE, window, &request);
            else MPI_Accumulate(origin, CELLS, element, 0, 0, 1, scattered, MPI_REPLACE, window);
            MPI_Accumulate(last, 1, element, 0, 0, 1, element, MPI_REPLACE, window);
            MPI_Wait(&request, IGNORE);
            MPI_Win_unlock(0, window);
        }
        MPI_Win_free(&window);
        MPI_Type_free(&scattered);
        for (int i = 0; rank == 0 && i < CELLS; i++) {
            int at = places[i], due = i ? i + 1 : CELLS;
            wrong += has_gaps ? pairs[at].value != due || pairs[at].index != due : in[at] != due;
        }
        if (wrong) printf("way %d: %d wrong\n", way, wrong);
    }
}

/* Each rank fetches many numbers as one nested type, from its own window or with OTHER from the other's. With PAIRS they have gaps. */
static void long_fetch_of_one_type(void) {
    MPI_Datatype row, all;
    MPI_Win window;
    MPI_Type_contiguous(1000, getenv("PAIRS") ? MPI_DOUBLE_INT : MPI_INT, &row);
    MPI_Type_contiguous(30, row, &all);
    MPI_Type_commit(&all);
    for (int i = 0; i < ROOM; i++) out[i] = i;
    MPI_Win_create(out, sizeof out, 1, MPI_INFO_NULL, WORLD, &window);
    for (int round = 0; round < 3; round++) {
        MPI_Win_fence(0, window);
        MPI_Get_accumulate(NULL, 0, MPI_INT, in, 1, all, getenv("OTHER") ? !rank : rank, 0, 1, all, MPI_NO_OP, window);
    }
    MPI_Win_fence(0, window);
    if (in[29996] != 29996) puts("wrong");
    MPI_Win_free(&window);
    MPI_Type_free(&row), MPI_Type_free(&all);
}

/* Rank 0 only probes, for a message that is not there and then for one that is. Rank 1 needs its help in three ways first. */
static void probing_master(void) {
    MPI_Win window;
    MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
    volatile int *cell;
    int one = 1, found = 0;
    MPI_Win_allocate(64, sizeof one, MPI_INFO_NULL, WORLD, &cell, &window);
    *cell = 0;
    if (rank == 0) MPI_Irecv(&in[0], 1, MPI_INT, 1, 1, WORLD, &requests[0]);
    MPI_Barrier(WORLD);
    MPI_Iallreduce(&one, &in[1], 1, MPI_INT, MPI_SUM, WORLD, &requests[1]);
    if (rank == 0) {
        MPI_Send(NULL, 0, MPI_INT, 1, 0, WORLD);
        while (!found) MPI_Iprobe(1, 2, WORLD, &found, IGNORE);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, WORLD);
        /* MPICH does not look further once it has found a message, in a plain run too. */
        while (!IS_MPICH && *cell != 2) MPI_Iprobe(1, 2, WORLD, &found, IGNORE);
        MPI_Recv(NULL, 0, MPI_INT, 1, 2, WORLD, IGNORE);
    }
    for (int round = 1; rank == 1 && round <= 2; round++) {
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, WORLD, IGNORE);
        if (round == 1) MPI_Ssend(&one, 1, MPI_INT, 0, 1, WORLD), MPI_Wait(&requests[1], IGNORE);
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
        MPI_Put(&round, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
        MPI_Win_unlock(0, window);
        if (round == 1) MPI_Send(NULL, 0, MPI_INT, 0, 2, WORLD);
    }
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    MPI_Barrier(WORLD);
    if (rank == 0) printf("%d %d %d\n", in[0], in[1], *cell);
    MPI_Win_free(&window);
}

/* Each window's communicator is freed at once, so that the next has its number. There are more in all than MPICH has numbers. */
static void windows_of_freed_communicators(void) {
    enum { KINDS = 3, ROUNDS = 1100 };
    for (int round = 0; round < ROUNDS; round++) {
        MPI_Win windows[KINDS];
        int *cells[KINDS] = {in, in + 16};
        for (int kind = 0; kind < KINDS; kind++) {
            MPI_Comm own;
            MPI_Comm_dup(WORLD, &own);
            if (kind < 2) MPI_Win_create(cells[kind], 64, sizeof(int), MPI_INFO_NULL, own, &windows[kind]);
            else MPI_Win_allocate(64, sizeof(int), MPI_INFO_NULL, own, &cells[kind], &windows[kind]);
            MPI_Comm_free(&own);
            *cells[kind] = -1;
        }
        for (int kind = 0; round == 0 && kind < KINDS; kind++) {
            MPI_Win_fence(0, windows[kind]);
            if (rank == 1) MPI_Put(&kind, 1, MPI_INT, 0, 0, 1, MPI_INT, windows[kind]);
            MPI_Win_fence(0, windows[kind]);
            if (rank == 0) printf("%d\n", *cells[kind]);
        }
        for (int kind = 0; kind < KINDS; kind++) MPI_Win_free(&windows[kind]);
    }
}

/* Too many for one of MPICH's pieces. */
static void structures_to_oneself(void) {
    MPI_Datatype particle;
    MPI_Type_create_struct(2, (int[]){3, 1}, (MPI_Aint[]){0, 24}, (MPI_Datatype[]){MPI_DOUBLE, MPI_INT}, &particle);
    MPI_Type_commit(&particle);
    for (int i = 0; i < ROOM; i++) in[i] = out[i] = i;
    MPI_Sendrecv_replace(in, 5000, particle, rank, 0, rank, 0, WORLD, IGNORE);
    if (memcmp(in, out, sizeof in)) puts("wrong");
    MPI_Type_free(&particle);
}

int main(int argc, char **argv) {
    int level;
    MPI_Init_thread(&argc, &argv, getenv("THREADED") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Type_vector(1000, 1, 2, MPI_INT, &column);
    MPI_Type_commit(&column);
#define CORNER(name) if (strcmp(argv[1], #name) == 0) name()
    CORNER(reused_buffer);
    CORNER(restarted_buffered_send);
    CORNER(only_buffered_sends);
    CORNER(own_window);
    CORNER(freed_communicator);
    CORNER(late_for_a_freed_communicator);
    CORNER(matched_receive_by_hand);
    CORNER(truncation);
    CORNER(leaks);
    CORNER(leaks_of_communicators);
    CORNER(leaks_of_windows);
    CORNER(long_fetch_from_rows);
    CORNER(long_copies_from_rows);
    CORNER(different_units);
    CORNER(tickets);
    CORNER(long_fetch_of_one_type);
    CORNER(after_scattered_cells);
    CORNER(matched_receive_of_rows);
    CORNER(probing_master);
    CORNER(windows_of_freed_communicators);
    CORNER(structures_to_oneself);
    MPI_Type_free(&column);
    MPI_Finalize();
}
