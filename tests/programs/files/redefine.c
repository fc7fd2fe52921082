/* Serial NetCDF as models use it: a header that outgrows its room, so that the library moves all the data; a file
 * that is opened anew for each record; and a restart file that is clobbered.
 * build with: -I/usr/lib/x86_64-linux-gnu/netcdf/mpi/include -lnetcdf_mpi */
#include "habit.h"

#include <netcdf.h>

enum { CELLS = 9000 };

static int create(const char *path, int format) {
    int file, dimensions[2], variable;
    MUST(!nc_create(path, NC_CLOBBER | format, &file));
    MUST(!nc_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]) && !nc_def_dim(file, "cell", CELLS, &dimensions[1]));
    MUST(!nc_def_var(file, "field", NC_INT, 2, dimensions, &variable) && !nc_enddef(file));
    return file;
}

/* Each record is worked out from an earlier one, as read from the file. */
static void add_record(int file) {
    static int field[CELLS];
    size_t records, count[] = {1, CELLS};
    MUST(!nc_inq_dimlen(file, 0, &records));
    if (records) MUST(!nc_get_vara_int(file, 0, (size_t[]){digest % records, 0}, count, field));
    witness(field, sizeof field), witness_number(records);
    for (int cell = 0; cell < CELLS; cell++) field[cell] = (field[cell] * 31 + cell + records + rank) % 10007;
    MUST(!nc_put_vara_int(file, 0, (size_t[]){records, 0}, count, field));
}

static void step(int number) {
    static int history;
    int file;
    if (number % 50 == 0) {
        if (number) MUST(!nc_close(history));
        history = create(text("history.%d.%d.nc", rank, number / 50), NC_64BIT_OFFSET);
        MUST(!nc_close(create(text("means.%d.nc", rank), NC_SHARE)));
    }
    add_record(history);
    const char *note = text("%0200d", number);
    MUST(!nc_redef(history) && !nc_put_att_text(history, NC_GLOBAL, text("note%d", number), 200, note));
    MUST(!nc_enddef(history));
    if (number % 10 == 9) MUST(!nc_sync(history));

    MUST(!nc_open(text("means.%d.nc", rank), NC_WRITE, &file));
    pace();
    add_record(file), MUST(!nc_close(file));

    file = create(text("restart.%d.nc", rank), NC_64BIT_DATA);
    add_record(file), MUST(!nc_close(file));
}
