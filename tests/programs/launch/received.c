/* received [WORDS]: each rank prints what its launcher has given it, in terms that every launcher has. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static const char *value(const char *name) { return getenv(name) ? getenv(name) : "(none)"; }

int main(int argc, char **argv) {
    int rank, size;
    char folder[4096], line[16384];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int length = sprintf(line, "%d/%d in %s A=%s B=%s", rank, size, getcwd(folder, sizeof folder), value("A"), value("B"));
#ifdef OPEN_MPI
    length += sprintf(line + length, " PWD=%s", value("PWD"));
#endif
    for (int i = 1; i < argc; i++) length += sprintf(line + length, " [%s]", argv[i]);
    /* One write, so that the ranks' lines do not mix. */
    line[length++] = '\n';
    if (write(1, line, length) != length) return 1;
    return MPI_Finalize();
}
