/* stages: adds a record to "old" after each cue, and from the second on to "new", opening them each time. It also makes
 * "stage" and renames it to "done". With an argument, its limit on descriptors is low from the second cue on. */
#include <mpi.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "cues.h"

static int add(const char *name, const char *record) {
    FILE *file = fopen(name, "a");
    return file && fputs(record, file) >= 0 && fclose(file) == 0;
}

static int announce(const char *text, const char *cue) {
    puts(text), fflush(stdout);
    await_cue(cue);
    return 1;
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    int is_fine = add("old", "1") && announce("first", "second")
        && (count == 1 || setrlimit(RLIMIT_NOFILE, &(struct rlimit){256, 256}) == 0)
        && mkdir("stage", 0755) == 0 && add("stage/restart", "x") && rename("stage", "done") == 0
        && add("old", "2") && add("new", "2") && announce("second", "third")
        && add("old", "3") && add("new", "3") && announce("third", "end");
    return is_fine ? MPI_Finalize() : 1;
}
