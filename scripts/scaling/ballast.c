/* Linked beside an MPI program, this gives each rank BALLAST_MB megabytes of state that no compression shrinks.
 *
 * Each MPI_Waitall checks and rewrites the next BALLAST_STEP_KB of it, 256 by default, and MPI_Finalize checks all.
 * A wrong word ends the run with 99. The program's results do not depend on it, so a plain run can do without. */
#include <mpi.h>
#include <stdint.h>
#include <stdlib.h>

static uint64_t *state, words, words_per_step, written, salt;

static uint64_t setting(const char *name, uint64_t otherwise) {
    return getenv(name) ? strtoull(getenv(name), NULL, 10) : otherwise;
}

static uint64_t word(uint64_t number) {
    uint64_t x = (number ^ salt) * 0x9e3779b97f4a7c15u;
    x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9u;
    return x ^ x >> 32;
}

static void rewrite(uint64_t count) {
    for (uint64_t at = words ? written % words : 0; words && count--; written++) {
        if (written >= words && state[at] != word(written - words)) MPI_Abort(MPI_COMM_WORLD, 99);
        state[at] = word(written);
        if (++at == words) at = 0;
    }
}

int MPI_Init(int *argc, char ***argv) {
    int rank, result = PMPI_Init(argc, argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    salt = (uint64_t)rank << 44;
    words = setting("BALLAST_MB", 0) << 17, words_per_step = setting("BALLAST_STEP_KB", 256) << 7;
    if (words && !(state = malloc(words * sizeof *state))) MPI_Abort(MPI_COMM_WORLD, 98);
    rewrite(words);
    return result;
}

int MPI_Waitall(int count, MPI_Request *requests, MPI_Status *statuses) {
    rewrite(words_per_step);
    return PMPI_Waitall(count, requests, statuses);
}

int MPI_Finalize(void) {
    rewrite(words);
    return PMPI_Finalize();
}
