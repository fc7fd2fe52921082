/* Two ranks pass a number back and forth, stirring it, until a file named "end" appears. Each then checks
 * its own number against one that it has worked out alone. */
#include <mpi.h>
#include <stdint.h>
#include <unistd.h>

static uint64_t stir(uint64_t number) { return number * 6364136223846793005u + 1; }

int main(int argc, char **argv) {
    int rank, ended = 0;
    uint64_t passed = 0, alone = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    while (!ended) {
        passed = stir(passed);
        alone = stir(alone);
        MPI_Sendrecv_replace(&passed, 1, MPI_UINT64_T, 1 - rank, 0, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        usleep(1000);
        ended = access("end", F_OK) == 0;
        MPI_Bcast(&ended, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
    return passed != alone;
}
