/* Preloaded into a program that knows no cues, to keep it from ending before a test's faults have struck.
 * build with: -shared -fPIC */
#include <mpi.h>

#include "cues.h"

int MPI_Finalize(void) {
    await_cue("finalize");
    return PMPI_Finalize();
}
