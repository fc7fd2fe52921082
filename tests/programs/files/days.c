/* days: writes the files 1, 2 and 3 into the directory "jan". The last waits for the cue "3", and the end for "end". */
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>

#include "cues.h"

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    mkdir("jan", 0755);
    for (int day = 1; day <= 3; day++) {
        char name[16];
        if (day == 3) await_cue("3");
        sprintf(name, "jan/%d", day);
        FILE *file = fopen(name, "w");
        if (!file || fprintf(file, "%d", day) < 0 || fclose(file) != 0) return 1;
        printf("day %d\n", day), fflush(stdout);
    }
    await_cue("end");
    return MPI_Finalize();
}
