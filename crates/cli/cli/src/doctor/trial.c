/* The ranks pass a number round, stirring it, until a file named "end" appears. At each step each appends it to a log,
 * adds to a count in a file that they share, and replaces a restart file. Each then checks all of that against what it works
 * out alone, so a step that was redone without a rollback shows. */
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <unistd.h>

#define MUST(holds) ((holds) ? (void)0 : (void)(perror("trial: not so: " #holds), MPI_Abort(MPI_COMM_WORLD, 1)))

static uint64_t stir(uint64_t number) { return number * 6364136223846793005u + 1; }

int main(int argc, char **argv) {
    int rank, ranks, ended = 0;
    uint64_t passed = 0, alone = 0, steps = 0, found = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    char draft[32], restart[32], log_name[32];
    sprintf(draft, "draft.%d", rank), sprintf(restart, "restart.%d", rank), sprintf(log_name, "log.%d", rank);
    int log = open(log_name, O_RDWR | O_CREAT | O_APPEND, 0600), counts = open("counts", O_RDWR | O_CREAT, 0600);
    off_t place = rank * 4096;
    MUST(log >= 0 && counts >= 0 && pwrite(counts, &found, 8, place) == 8);
    for (; !ended; steps++) {
        passed = stir(passed);
        MPI_Sendrecv_replace(&passed, 1, MPI_UINT64_T, (rank + 1) % ranks, 0, (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MUST(write(log, &passed, 8) == 8);
        MUST(pread(counts, &found, 8, place) == 8 && found++ == steps && pwrite(counts, &found, 8, place) == 8);
        int file = open(draft, O_WRONLY | O_CREAT | O_EXCL, 0600);
        MUST(write(file, &passed, 8) == 8 && !close(file) && !rename(draft, restart));
        usleep(10000);
        ended = rank == 0 && access("end", F_OK) == 0;
        MPI_Bcast(&ended, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MUST(lseek(log, 0, SEEK_END) == (off_t)(8 * steps));
    for (uint64_t step = 0; step < steps; step++) MUST(pread(log, &found, 8, 8 * step) == 8 && found == (alone = stir(alone)));
    MUST(read(open(restart, O_RDONLY), &found, 8) == 8 && found == alone && passed == alone);
    return MPI_Finalize();
}
