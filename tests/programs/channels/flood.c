/* Every other rank sends rank 0 about 200 MB as fast as it can, and rank 0 takes its time. Prints by how many
 * MiB the peak memory of any rank grew meanwhile. */
#include <mpi.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>

enum { MESSAGES = 50000, WORDS = 1000 };

static long peak_kib(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss;
}

int main(int argc, char **argv) {
    static int words[WORDS], due[64];
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    long before_kib = peak_kib(), worst_kib;

    for (int i = 0; rank > 0 && i < MESSAGES; i++) {
        words[WORDS - 1] = i;
        MPI_Send(words, WORDS, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
    for (int i = 0; rank == 0 && i < MESSAGES * (ranks - 1); i++) {
        MPI_Status status;
        if (i % 100 == 0) usleep(i == 1000 ? 2000000 : 1000);
        MPI_Probe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
        MPI_Recv(words, WORDS, MPI_INT, status.MPI_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (words[WORDS - 1] != due[status.MPI_SOURCE]++) MPI_Abort(MPI_COMM_WORLD, 3);
    }
    long grown_kib = peak_kib() - before_kib;
    MPI_Reduce(&grown_kib, &worst_kib, 1, MPI_LONG, MPI_MAX, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%ld\n", worst_kib >> 10);
    MPI_Finalize();
}
