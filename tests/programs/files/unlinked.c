/* Files without a name: deleted at once, deleted later, never named, and one that all ranks share. */
#include "habit.h"

#include <sys/mman.h>

static void step(int number) {
    static int scratch, memory, common, passing, unnamed;
    if (number == 0) {
        MUST((scratch = fileno(tmpfile())) > 0 && (memory = memfd_create("scratch", 0)) > 0);
        MUST((common = open("common", O_RDWR | O_CREAT, 0644)) > 0);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) MUST(unlink("common") == 0);
    }
    bump(scratch, number % 5 * 400000), bump(memory, number % 3 * 8);
    bump(common, (rank + number) % ranks * 8);

    if (number % 6 == 0) {
        MUST((passing = open(text("passing.%d", rank), O_RDWR | O_CREAT | O_EXCL, 0644)) > 0);
        MUST((unnamed = open(".", O_RDWR | O_TMPFILE, 0644)) > 0);
    }
    pace();
    if (number % 6 == 3) MUST(unlink(text("passing.%d", rank)) == 0);
    bump(passing, 0), bump(unnamed, 0);
    if (number % 6 == 5) close(passing), close(unnamed);
}
