/* Reads "input" and removes it. After the cue "link" it gives that name to "twin" again. The end waits for the cue "end". */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "cues.h"

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    FILE *input = fopen("input", "r");
    if (!input || fgetc(input) == EOF || fclose(input) || unlink("input")) return 1;
    puts("removed"), fflush(stdout);
    await_cue("link");
    if (link("twin", "input")) return 1;
    puts("linked"), fflush(stdout);
    await_cue("end");
    return MPI_Finalize();
}
