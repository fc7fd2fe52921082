/* Holds a socket, as for a server's slow answer, until the test says "answered". An argument names a cue to wait for first. */
#include "cues.h"
#include <mpi.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (argc > 1) await_cue(argv[1]);
    int connection = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    puts("calling");
    fflush(stdout);
    await_cue("answered");
    close(connection);
    await_cue("hurry");
    return MPI_Finalize();
}
