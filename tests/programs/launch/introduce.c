/* introduce [WORDS]: each rank prints what it was started with. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char folder[4096];
    MPI_Init(&argc, &argv);
    printf("%s/%s in %s", getenv("OMPI_COMM_WORLD_LOCAL_RANK"), getenv("OMPI_COMM_WORLD_LOCAL_SIZE"),
           strrchr(getcwd(folder, sizeof folder), '/') + 1);
    if (getenv("FIELD")) printf(" FIELD=%s", getenv("FIELD"));
    for (int i = 1; i < argc; i++) printf(" [%s]", argv[i]);
    puts("");
    MPI_Finalize();
}
