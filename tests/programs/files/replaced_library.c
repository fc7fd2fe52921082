/* Two ranks start a program whose loader finds a broken library in `lib`. One of them removes that, and both start the program again.
 * Each step waits for its cue. */
#include "habit.h"

static void start_program(void) {
    MPI_Barrier(MPI_COMM_WORLD);
    witness_number(system("LD_LIBRARY_PATH=lib bash -c : 2>/dev/null"));
    MPI_Barrier(MPI_COMM_WORLD);
}

static void step(int number) {
    while (!cued(text("step.%d", number))) usleep(200000);
    if (number == 0) return;
    start_program();
    if (rank == 0) MUST(unlink("lib/libtinfo.so.6") == 0);
    start_program();
}
