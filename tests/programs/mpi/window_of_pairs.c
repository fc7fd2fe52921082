/* One-sided accumulates of the pairs that have gaps, in every way. Prints what goes wrong. Two ranks.
 * With an argument the pair is `MPI_SHORT_INT`, whose gap is in the middle. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { ROOM = 2000 };
enum { ACCUMULATE, REQUESTED, FETCH, REQUESTED_FETCH, FETCH_AND_OP, CALLS };

static int rank;

static void make(int call, void *given, void *old, int count, MPI_Datatype type, int to, MPI_Op op, MPI_Win window) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Win_lock(MPI_LOCK_SHARED, to, 0, window);
    if (call == ACCUMULATE) MPI_Accumulate(given, count, type, to, 0, count, type, op, window);
    if (call == REQUESTED) MPI_Raccumulate(given, count, type, to, 0, count, type, op, window, &request);
    if (call == FETCH) MPI_Get_accumulate(given, count, type, old, count, type, to, 0, count, type, op, window);
    if (call == REQUESTED_FETCH) MPI_Rget_accumulate(given, count, type, old, count, type, to, 0, count, type, op, window, &request);
    if (call == FETCH_AND_OP) MPI_Fetch_and_op(given, old, type, to, 0, op, window);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Win_unlock(to, window);
}

/* Rank 0 makes the call. The window's value is the greater one in every third cell. */
#define TRY_ALL(VALUE, PAIR) { \
    static struct { VALUE value; int index; } cells[ROOM], given[ROOM], old[ROOM]; \
    MPI_Win window; \
    MPI_Win_create(cells, sizeof cells, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window); \
    for (int way = 0; way < CALLS * 3 * 3 * 2 * 2; way++) { \
        int call = way / 36, count = (int[]){1, 4, ROOM - 1}[way / 12 % 3], is_derived = way / 2 % 2, to = way % 2, wrong = 0; \
        MPI_Op op = (MPI_Op[]){MPI_MAXLOC, MPI_REPLACE, MPI_NO_OP}[way / 4 % 3]; \
        MPI_Datatype type = PAIR; \
        if ((call < FETCH && op == MPI_NO_OP) || (call == FETCH_AND_OP && (count > 1 || is_derived))) continue; \
        for (int i = 0; i < ROOM; i++) { \
            cells[i].value = i + i % 3 / 2 * 2, cells[i].index = -i - 1; \
            given[i].value = given[i].index = i + 1, old[i].value = old[i].index = 0; \
        } \
        if (is_derived) MPI_Type_contiguous(count, PAIR, &type), MPI_Type_commit(&type); \
        MPI_Barrier(MPI_COMM_WORLD); \
        if (rank == 0) make(call, given, old, is_derived ? 1 : count, type, to, op, window); \
        MPI_Barrier(MPI_COMM_WORLD); \
        if (is_derived) MPI_Type_free(&type); \
        for (int i = 0; i < ROOM; i++) { \
            int before = i + i % 3 / 2 * 2; \
            int is_new = rank == to && i < count && (op == MPI_REPLACE || (op == MPI_MAXLOC && i + 1 > before)); \
            wrong += cells[i].value != (is_new ? i + 1 : before) || cells[i].index != (is_new ? i + 1 : -i - 1); \
            wrong += rank == 0 && call >= FETCH && i < count && (old[i].value != before || old[i].index != -i - 1); \
        } \
        if (wrong) printf("%s, call %d, operation %d, %d pairs, derived %d, to %d: %d wrong\n", #PAIR, call, way / 4 % 3, count, is_derived, to, wrong), fflush(stdout); \
    } \
    MPI_Win_free(&window); \
}

int main(int argc, char **argv) {
    int level;
    MPI_Init_thread(&argc, &argv, getenv("THREADED") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (argc > 1) {
        TRY_ALL(short, MPI_SHORT_INT)
    } else {
        TRY_ALL(double, MPI_DOUBLE_INT)
        TRY_ALL(long, MPI_LONG_INT)
        TRY_ALL(long double, MPI_LONG_DOUBLE_INT)
    }
    return MPI_Finalize();
}
