/* One-sided calls under each kind of synchronisation, and a window in the memory of a node. */
#define STEPS 400
#include "exercise.h"

enum { COUNT_MAX = 40000 };
static double exposed[COUNT_MAX], mine[COUNT_MAX], fetched[COUNT_MAX];

static void fences(MPI_Win window, int count) {
    MPI_Win_fence(0, window);
    MPI_Put(mine, count, MPI_DOUBLE, right, 0, count, MPI_DOUBLE, window);
    dawdle();
    MPI_Win_fence(0, window);
    MPI_Accumulate(mine, count, MPI_DOUBLE, left, 0, count, MPI_DOUBLE, MPI_SUM, window);
    dawdle();
    MPI_Win_fence(0, window);
    MPI_Get(fetched, count, MPI_DOUBLE, right, 0, count, MPI_DOUBLE, window);
    dawdle();
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    note(fetched, count * sizeof(double));
}

/* Several long transfers in one epoch, so that each has to wait behind the one before. */
static void bursts(MPI_Win window, int count) {
    int part = count / 4;
    MPI_Win_fence(0, window);
    MPI_Put(mine, part, MPI_DOUBLE, right, 0, part, MPI_DOUBLE, window);
    MPI_Put(mine + part, part, MPI_DOUBLE, right, part, part, MPI_DOUBLE, window);
    MPI_Accumulate(mine, part, MPI_DOUBLE, left, 2 * part, part, MPI_DOUBLE, MPI_SUM, window);
    MPI_Get_accumulate(mine, part, MPI_DOUBLE, fetched, part, MPI_DOUBLE, left, 3 * part, part, MPI_DOUBLE, MPI_SUM, window);
    dawdle();
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    note(exposed, count * sizeof(double)), note(fetched, part * sizeof(double));
}

static void neighbours(MPI_Win window) {
    MPI_Group all, origin, target;
    MPI_Datatype strided;
    MPI_Comm_group(WORLD, &all);
    MPI_Group_incl(all, 1, &left, &origin);
    MPI_Group_incl(all, 1, &right, &target);
    MPI_Type_vector(10, 2, 5, MPI_DOUBLE, &strided);
    MPI_Type_commit(&strided);

    MPI_Win_post(origin, 0, window);
    MPI_Win_start(target, 0, window);
    MPI_Put(mine, 20, MPI_DOUBLE, right, 3, 1, strided, window);
    dawdle();
    MPI_Win_complete(window);
    MPI_Win_wait(window);
    note(exposed, 60 * sizeof(double));

    MPI_Type_free(&strided);
    MPI_Group_free(&target), MPI_Group_free(&origin), MPI_Group_free(&all);
}

/* Each rank draws a ticket from rank 0, and adds to a total under its lock. */
static void locks(int number) {
    static MPI_Win window;
    static long *counters;
    if (number == 0) {
        MPI_Win_allocate(3 * sizeof(long), sizeof(long), MPI_INFO_NULL, WORLD, &counters, &window);
        memset(counters, 0, 3 * sizeof(long));
        MPI_Barrier(WORLD);
    }
    long one = 1, ticket, total, drawn, before = number, after = number + 1, found;
    MPI_Win_lock_all(0, window);
    MPI_Fetch_and_op(&one, &ticket, MPI_LONG, 0, 0, MPI_SUM, window);
    MPI_Compare_and_swap(&after, &before, &found, MPI_LONG, right, 2, window);
    dawdle();
    MPI_Win_unlock_all(window);
    REQUIRE(found == before);

    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Get(&total, 1, MPI_LONG, 0, 1, 1, MPI_LONG, window);
    MPI_Win_flush(0, window);
    REQUIRE(total++ / size == number);
    dawdle();
    MPI_Put(&total, 1, MPI_LONG, 0, 1, 1, MPI_LONG, window);
    MPI_Win_unlock(0, window);

    long bit = 1L << (ticket - (long)number * size);
    MPI_Allreduce(&bit, &drawn, 1, MPI_LONG, MPI_BOR, WORLD);
    REQUIRE(drawn == (1L << size) - 1);
    if (number == STEPS - 1) MPI_Win_free(&window);
}

/* One copy of a table for each node, however many ranks that turns out to be. */
static void shared_table(int number) {
    MPI_Comm node;
    MPI_Win window;
    MPI_Aint length;
    int node_rank, unit, *table;
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Comm_rank(node, &node_rank);
    MPI_Win_allocate_shared(node_rank == 0 ? 100 * sizeof(int) : 0, 1, MPI_INFO_NULL, node, &table, &window);
    MPI_Win_shared_query(window, 0, &length, &unit, &table);
    MPI_Win_fence(0, window);
    for (int i = 0; node_rank == 0 && i < 100; i++) table[i] = i * number;
    dawdle();
    MPI_Win_fence(0, window);
    note(table, 100 * sizeof(int));
    MPI_Win_free(&window);
    MPI_Comm_free(&node);
}

static void step(int number) {
    static MPI_Win window;
    int count = number % 10 == 0 ? COUNT_MAX : 20 + number;
    if (number % 50 == 0) MPI_Win_create(exposed, sizeof exposed, sizeof(double), MPI_INFO_NULL, WORLD, &window);
    fill(mine, count, number);
    fences(window, count);
    bursts(window, count);
    neighbours(window);
    locks(number);
    shared_table(number);
    if (number % 50 == 49) MPI_Win_free(&window);
}
