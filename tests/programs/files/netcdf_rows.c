/* Ranks write their rows of one netCDF-4 file collectively, as I/O servers do. HDF5 has rank 0 fill each chunk first,
 * and the rows lie side by side within pages. It waits for the cue `step.N` before step N.
 * build with: -I/usr/lib/x86_64-linux-gnu/netcdf/mpi/include -lnetcdf_mpi */
#include "cues.h"

#include <mpi.h>
#include <netcdf.h>
#include <netcdf_par.h>
#include <stdio.h>
#include <stdlib.h>

#define OK(call) do { if ((call) != NC_NOERR) { fprintf(stderr, "failed: %s\n", #call); exit(3); } } while (0)

enum { VARIABLES = 3, RECORDS = 4, Z = 10, Y = 36, X = 72 };

int main(int argc, char **argv) {
    static float field[Z * Y * X];
    int rank, ranks, file, axes[4], time, variables[VARIABLES];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    OK(nc_create_par("hist.nc", NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &file));
    OK(nc_def_dim(file, "t", NC_UNLIMITED, axes));
    OK(nc_def_dim(file, "z", Z, axes + 1));
    OK(nc_def_dim(file, "y", Y, axes + 2));
    OK(nc_def_dim(file, "x", X, axes + 3));
    OK(nc_def_var(file, "t", NC_INT, 1, axes, &time));
    for (int v = 0; v < VARIABLES; v++) OK(nc_def_var(file, (char[]){'a' + v, 0}, NC_FLOAT, 4, axes, variables + v));
    OK(nc_enddef(file));
    OK(nc_var_par_access(file, time, NC_COLLECTIVE));

    for (int step = 0, rows = Y / ranks; step < RECORDS * VARIABLES; step++) {
        int record = step / VARIABLES, variable = variables[step % VARIABLES];
        char cue[32];
        snprintf(cue, sizeof cue, "step.%d", step);
        await_cue(cue);
        float *next = field;
        for (int z = 0; z < Z; z++)
            for (int cell = 0; cell < rows * X; cell++) *next++ = 1 + ((record * Z + z) * Y + rank * rows) * X + cell;
        OK(nc_var_par_access(file, variable, NC_COLLECTIVE));
        OK(nc_put_vara_float(file, variable, (size_t[]){record, 0, rank * rows, 0}, (size_t[]){1, Z, rows, X}, field));
        if (step % VARIABLES == 0) OK(nc_put_var1_int(file, time, (size_t[]){record}, &record));
        if (rank == 0) printf("step %d is written\n", step), fflush(stdout);
    }
    OK(nc_close(file));
    MPI_Finalize();
}
