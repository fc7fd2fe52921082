/* Each rank hands 300 tasks over through one cell, by compare-and-swap and fetch-and-op. For each kind of window and of
 * hint it prints how many arrive. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#define HINT "acc_single_intrinsic"
enum { ALLOCATED, CREATED, DYNAMIC, KINDS };
enum { NONE, EMPTY, AT_THE_START, LATER, HINTS };
static MPI_Win window;
static MPI_Aint place;
static int swap_if(int old, int new) {
    int found;
    MPI_Compare_and_swap(&new, &old, &found, MPI_INT, 0, place, window), MPI_Win_flush(0, window);
    return found;
}
static int take(void) {
    int none = 0, found;
    MPI_Fetch_and_op(&none, &found, MPI_INT, 0, place, MPI_REPLACE, window), MPI_Win_flush(0, window);
    return found;
}
static void check_unchanged(MPI_Info info, int has_hint) {
    char value[16] = "";
    int found;
    MPI_Info_get(info, HINT, sizeof value - 1, value, &found);
    if (strcmp(value, has_hint ? "true" : "")) printf("the program's hint is now '%s'\n", value);
}
static int hand_over(int kind, int hint) {
    static int memory[16];
    int *cell = memory, done = 0;
    MPI_Info info;
    MPI_Info_create(&info);
    if (hint >= AT_THE_START) MPI_Info_set(info, HINT, "true");
    MPI_Info first = hint == EMPTY || hint == AT_THE_START ? info : MPI_INFO_NULL;
    place = 0;
    if (kind == ALLOCATED) MPI_Win_allocate(sizeof memory, sizeof *cell, first, MPI_COMM_WORLD, &cell, &window);
    if (kind == CREATED) MPI_Win_create(cell, sizeof memory, sizeof *cell, first, MPI_COMM_WORLD, &window);
    if (kind == DYNAMIC) {
        MPI_Win_create_dynamic(first, MPI_COMM_WORLD, &window), MPI_Win_attach(window, cell, sizeof memory);
        MPI_Get_address(cell, &place), MPI_Bcast(&place, 1, MPI_AINT, 0, MPI_COMM_WORLD);
    }
    if (hint == LATER) MPI_Win_set_info(window, info);
    check_unchanged(info, hint >= AT_THE_START), MPI_Info_free(&info);
    *cell = 0;
    MPI_Barrier(MPI_COMM_WORLD), MPI_Win_lock_all(0, window);
    for (int left = 300; left; done += take()) left -= swap_if(0, 1) == 0;
    MPI_Win_unlock_all(window);
    MPI_Allreduce(MPI_IN_PLACE, &done, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    done += *cell;
    if (kind == DYNAMIC) MPI_Win_detach(window, cell);
    MPI_Win_free(&window);
    return done;
}
int main(int argc, char **argv) {
    int rank, level;
    MPI_Init_thread(&argc, &argv, getenv("THREADED") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int kind = 0; kind < (getenv("NO_DYNAMIC") ? DYNAMIC : KINDS); kind++)
        for (int hint = 0; hint < HINTS; hint++) {
            int done = hand_over(kind, hint);
            if (rank == 0) printf("%d\n", done);
        }
    MPI_Finalize();
}
