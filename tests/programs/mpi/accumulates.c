/* Accumulates of every kind and length, with datatypes chosen at random on all sides, against a copy kept by hand.
 * With THREADED set, under MPI_THREAD_MULTIPLE, for which Open MPI 4 makes its windows in another way. */
#define THREAD_LEVEL (getenv("THREADED") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE)
#define STEPS 400
#include "exercise.h"

enum { SIDE = 64, CELLS = SIDE * SIDE };

static int exposed[CELLS], expected[CELLS];
static uint64_t state;

static int below(int limit) {
    state = state * 6364136223846793005 + 1442695040888963407;
    return (state >> 33) % limit;
}

/* A type for rows * columns cells. `places` gets the index of each. */
static MPI_Datatype choose(int rows, int columns, int *count, int *places) {
    int top = below(SIDE - rows + 1), first = below(SIDE - columns + 1), cells = rows * columns;
    MPI_Datatype type = MPI_INT, row;
    *count = 1;
    for (int i = 0; i < cells; i++) places[i] = (top + i / columns) * SIDE + first + i % columns;
    switch (below(5)) {
    case 0:
        for (int i = 0; i < cells; i++) places[i] = i;
        *count = cells;
        return type;
    case 1:
        MPI_Type_create_indexed_block(cells, 1, places, MPI_INT, &type);
        break;
    case 2:
        MPI_Type_create_indexed_block(1, columns, places, MPI_INT, &row);
        MPI_Type_create_resized(row, 0, SIDE * sizeof(int), &type);
        MPI_Type_free(&row);
        *count = rows;
        break;
    default:
        MPI_Type_create_subarray(2, (int[]){SIDE, SIDE}, (int[]){rows, columns}, (int[]){top, first}, MPI_ORDER_C, MPI_INT, &type);
    }
    MPI_Type_commit(&type);
    return type;
}

static void step(int number) {
    static MPI_Win window;
    static int origin[CELLS], result[CELLS], wanted[CELLS], places[3][CELLS];
    if (number == 0) {
        state = rank;
        MPI_Win_create(exposed, sizeof exposed, sizeof(int), MPI_INFO_NULL, WORLD, &window);
    }
    int rows = 1 + below(below(2) ? SIDE : 4), columns = below(3) ? 1 + below(SIDE) : SIDE, counts[3], call = below(4);
    MPI_Op op = (MPI_Op[]){MPI_SUM, MPI_SUM, MPI_REPLACE, MPI_NO_OP}[below(call < 2 ? 3 : 4)];
    MPI_Datatype types[3];
    MPI_Request request = MPI_REQUEST_NULL;
    for (int side = 0; side < 3; side++) types[side] = choose(rows, columns, &counts[side], places[side]);
    for (int i = 0; i < CELLS; i++) origin[i] = below(1000), result[i] = wanted[i] = -1;
    for (int i = 0; i < rows * columns; i++) {
        int *cell = &expected[places[2][i]], value = origin[places[0][i]];
        if (call >= 2) wanted[places[1][i]] = *cell;
        *cell = op == MPI_SUM ? *cell + value : op == MPI_REPLACE ? value : *cell;
    }

    MPI_Win_lock(MPI_LOCK_SHARED, right, 0, window);
#define ORIGIN origin, counts[0], types[0]
#define RESULT result, counts[1], types[1]
#define TARGET right, 0, counts[2], types[2], op, window
    if (call == 0) MPI_Accumulate(ORIGIN, TARGET);
    if (call == 1) MPI_Raccumulate(ORIGIN, TARGET, &request);
    if (call == 2) MPI_Get_accumulate(ORIGIN, RESULT, TARGET);
    if (call == 3) MPI_Rget_accumulate(ORIGIN, RESULT, TARGET, &request);
    if (call == 2) MPI_Win_flush(right, window);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    REQUIRE(memcmp(result, wanted, sizeof result) == 0);
    MPI_Win_flush(right, window);
    MPI_Get(result, CELLS, MPI_INT, right, 0, CELLS, MPI_INT, window);
    MPI_Win_unlock(right, window);
    REQUIRE(memcmp(result, expected, sizeof result) == 0);

    NOTE(result);
    for (int side = 0; side < 3; side++)
        if (types[side] != MPI_INT) MPI_Type_free(&types[side]);
    dawdle();
    MPI_Barrier(WORLD);
    if (number == STEPS - 1) MPI_Win_free(&window);
}
