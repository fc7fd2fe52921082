/* crowd ring|busy|all KIB STOP_FILE: a job that thousands of ranks can run on a few cores, and that checks itself.
 *
 * Each second every rank rewrites its KIB of state and exchanges messages, which are in flight while it sleeps.
 *   ring   with its two neighbours
 *   busy   the same, but ranks 0 to 3 exchange flat out instead of sleeping, and everybody also reports to rank 0
 *   all    with every other rank
 * A message or a word of state that is not as it must be at that step ends the run with 99. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int rank, ranks;

static uint64_t word(uint64_t step, uint64_t owner, uint64_t index) {
    uint64_t x = (step << 44 ^ owner << 28 ^ index) * 0x9e3779b97f4a7c15u;
    return (x ^ x >> 29) * 0xbf58476d1ce4e5b9u;
}

static void expect(uint64_t found, uint64_t due) {
    if (found != due) MPI_Abort(MPI_COMM_WORLD, 99);
}

static void work_flat_out(uint64_t step) {
    for (uint64_t round = 0, in; round < 30000; round++) {
        uint64_t out = word(step, rank, round);
        MPI_Sendrecv(&out, 1, MPI_UINT64_T, rank ^ 1, 1, &in, 1, MPI_UINT64_T, rank ^ 1, 1, MPI_COMM_WORLD,
                     MPI_STATUS_IGNORE);
        expect(in, word(step, rank ^ 1, round));
    }
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    int is_busy = !strcmp(argv[1], "busy"), is_all = !strcmp(argv[1], "all"), peers = 0, stop = 0;
    size_t words = atol(argv[2]) * 128;
    uint64_t *state = malloc(words * 8), *out = malloc(ranks * 8), step = 0;
    MPI_Request *sends = malloc(ranks * sizeof *sends);
    int *peer = malloc(ranks * sizeof *peer);
    for (int other = 0; other < ranks; other++) {
        int is_neighbour = (other + 1) % ranks == rank || (rank + 1) % ranks == other;
        if (other != rank && (is_all || is_neighbour || (is_busy && (!rank || !other)))) peer[peers++] = other;
    }
    for (size_t i = 0; i < words; i++) state[i] = word(0, rank, i);

    while (!stop) {
        for (size_t i = 0; i < words; i++) expect(state[i], word(step, rank, i)), state[i] = word(step + 1, rank, i);
        step++;
        for (int p = 0; p < peers; p++) {
            out[p] = word(step, rank, peer[p]);
            MPI_Isend(&out[p], 1, MPI_UINT64_T, peer[p], 0, MPI_COMM_WORLD, &sends[p]);
        }
        if (is_busy && rank < 4) work_flat_out(step);
        else sleep(1);
        for (int p = 0; p < peers; p++) {
            uint64_t in;
            MPI_Recv(&in, 1, MPI_UINT64_T, peer[p], 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            expect(in, word(step, peer[p], rank));
        }
        MPI_Waitall(peers, sends, MPI_STATUSES_IGNORE);
        stop = rank == 0 && access(argv[3], F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (rank == 0) printf("%s %llu\n", stop ? "right after" : "step", (unsigned long long)step);
    }
    MPI_Finalize();
    return 0;
}
