/* A PnetCDF history that is opened again every few records, with a running sum that is updated in place.
 * build with: -lpnetcdf */
#include "habit.h"

#include <pnetcdf.h>

enum { WIDTH = 300, STEPS_PER_OPENING = 5 };

static void create(void) {
    int file, axes[2], variable;
    MUST(!ncmpi_create(MPI_COMM_WORLD, "history.nc", NC_NOCLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &file));
    MUST(!ncmpi_def_dim(file, "time", NC_UNLIMITED, &axes[0]) && !ncmpi_def_dim(file, "x", WIDTH * ranks, &axes[1]));
    MUST(!ncmpi_def_var(file, "field", NC_DOUBLE, 2, axes, &variable));
    MUST(!ncmpi_def_var(file, "sum", NC_DOUBLE, 1, &axes[1], &variable));
    MUST(!ncmpi_enddef(file) && !ncmpi_close(file));
}

static void step(int number) {
    enum { FIELD, SUM };
    static int file;
    if (number == 0) create();
    if (number % STEPS_PER_OPENING == 0) MUST(!ncmpi_open(MPI_COMM_WORLD, "history.nc", NC_WRITE, MPI_INFO_NULL, &file));

    /* The file itself says where the next record goes. */
    MPI_Offset start[] = {0, rank * WIDTH}, count[] = {1, WIDTH};
    double values[WIDTH], sums[WIDTH] = {0};
    MUST(!ncmpi_inq_dimlen(file, 0, &start[0]));
    if (number > 0) MUST(!ncmpi_get_vara_double_all(file, SUM, &start[1], &count[1], sums));
    for (int x = 0; x < WIDTH; x++) sums[x] += values[x] = (start[0] * 31 + x * rank) % 1009 / 8.0;
    witness(sums, sizeof sums);
    MUST(!ncmpi_put_vara_double_all(file, FIELD, start, count, values));
    pace();
    MUST(!ncmpi_put_vara_double_all(file, SUM, &start[1], &count[1], sums));
    if (number % STEPS_PER_OPENING == STEPS_PER_OPENING - 1) MUST(!ncmpi_close(file));
}
