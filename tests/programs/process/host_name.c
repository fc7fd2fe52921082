/* Asks for its host's name in every way, and through children, before it moves and after. */
#include "habit.h"

#include <mpi.h>
#include <sys/utsname.h>

static void check_child(const char *command, const char *first) {
    char name[256] = "";
    FILE *child = popen(command, "r");
    CHECK(fscanf(child, "%255s", name) == 1 && pclose(child) == 0 && !strcmp(name, first));
}

int main(void) {
    char first[256], name[MPI_MAX_PROCESSOR_NAME];
    struct utsname system;
    int length, rank;
    CHECK(gethostname(first, sizeof first) == 0);
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    await_cue("end");
    CHECK(gethostname(name, sizeof name) == 0 && !strcmp(name, first));
    CHECK(uname(&system) == 0 && !strcmp(system.nodename, first));
    CHECK(MPI_Get_processor_name(name, &length) == MPI_SUCCESS && length > 0 && !strncmp(name, first, length));
    check_child("uname -n", first), check_child("env -i /bin/uname -n", first);
    MPI_Finalize();
    return rank == 0 ? passed() : 0;
}
