/* A parallel NetCDF-4 history, through HDF5 and MPI-IO, with a running sum that is updated in place.
 * build with: -I/usr/lib/x86_64-linux-gnu/netcdf/mpi/include -lnetcdf_mpi */
#include "habit.h"

#include <netcdf.h>
#include <netcdf_par.h>

enum { WIDTH = 300, STEPS_PER_FILE = 50 };

static void step(int number) {
    static int file, field, sum;
    size_t record = number % STEPS_PER_FILE;
    if (record == 0) {
        int axes[2];
        const char *name = text("history.%d.nc", number / STEPS_PER_FILE % 3);
        MUST(!nc_create_par(name, NC_NETCDF4 | NC_CLOBBER, MPI_COMM_WORLD, MPI_INFO_NULL, &file));
        MUST(!nc_def_dim(file, "time", NC_UNLIMITED, &axes[0]) && !nc_def_dim(file, "x", WIDTH * ranks, &axes[1]));
        MUST(!nc_def_var(file, "field", NC_DOUBLE, 2, axes, &field) && !nc_def_var(file, "sum", NC_DOUBLE, 1, &axes[1], &sum));
        MUST(!nc_enddef(file) && !nc_var_par_access(file, field, NC_COLLECTIVE));
    }
    size_t start[] = {record, rank * WIDTH}, count[] = {1, WIDTH};
    double values[WIDTH], sums[WIDTH] = {0};
    if (record > 0) MUST(!nc_get_vara_double(file, sum, &start[1], &count[1], sums));
    for (int x = 0; x < WIDTH; x++) sums[x] += values[x] = (number * 31 + x * rank) % 1009 / 8.0;
    witness(sums, sizeof sums);
    MUST(!nc_put_vara_double(file, field, start, count, values));
    pace();
    MUST(!nc_put_vara_double(file, sum, &start[1], &count[1], sums));
    if (record % 7 == 6) MUST(!nc_sync(file));
    if (record == STEPS_PER_FILE - 1) MUST(!nc_close(file));
}
