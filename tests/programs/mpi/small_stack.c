/* B1450. Makes MPI calls in a coroutine, also ones that have to wait, and prints whether 3.5 KiB of stack have sufficed.
 * A plain run takes 2.5. Open MPI's own first call to a peer over libfabric takes 3.5, so that is made beforehand.
 * With an argument it is not, and 4.5 KiB have to suffice. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <ucontext.h>
#include <unistd.h>

enum { BYTES_MAX = 3584, COLD_BYTES_MAX = 4608, PAINT = 0x5a, CELLS = 1 << 18 };

static char stack[1 << 16];
static double field[CELLS], sums[CELLS];
static int rank;

static void work(void) {
    MPI_Sendrecv(field, 1, MPI_DOUBLE, !rank, 0, sums, 1, MPI_DOUBLE, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank) usleep(50000);
    MPI_Allreduce(field, sums, CELLS, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    static ucontext_t caller, task;
    size_t unused = 0, bytes_max = argc > 1 ? COLD_BYTES_MAX : BYTES_MAX;
    MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (argc == 1)
        MPI_Sendrecv(field, 1, MPI_DOUBLE, !rank, 0, sums, 1, MPI_DOUBLE, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    memset(stack, PAINT, sizeof stack), getcontext(&task);
    task.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack}, task.uc_link = &caller;
    makecontext(&task, work, 0), swapcontext(&caller, &task);
    while (stack[unused] == PAINT) unused++;
    if (sizeof stack - unused > bytes_max) printf("rank %d takes %zu\n", rank, sizeof stack - unused);
    return MPI_Finalize();
}
