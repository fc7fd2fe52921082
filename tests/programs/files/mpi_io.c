/* MPI-IO: collective and independent writes, the shared file pointer, and a file deleted on closing. */
#include "habit.h"

static MPI_File open_together(const char *name, int mode) {
    MPI_File file;
    MUST(MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDWR | MPI_MODE_CREATE | mode, MPI_INFO_NULL, &file) == 0);
    return file;
}

static void step(int number) {
    static MPI_File field, log;
    uint64_t values[512] = {0};
    if (number % 100 == 0) field = open_together("field", 0), log = open_together("log", MPI_MODE_APPEND);

    MPI_Offset offset = (number % 5 * ranks + rank) * sizeof values;
    if (number >= 5) MPI_File_read_at_all(field, offset, values, 512, MPI_UINT64_T, MPI_STATUS_IGNORE);
    for (int at = 0; at < 512; at++) witness_number(values[at] = values[at] * 31 + at + rank);
    pace();
    if (number % 2) MPI_File_write_at_all(field, offset, values, 512, MPI_UINT64_T, MPI_STATUS_IGNORE);
    else MPI_File_write_at(field, offset, values, 512, MPI_UINT64_T, MPI_STATUS_IGNORE);
    MPI_File_write_ordered(log, &digest, 1, MPI_UINT64_T, MPI_STATUS_IGNORE);

    if (number % 10 == 3) {
        MPI_File brief = open_together("brief", MPI_MODE_DELETE_ON_CLOSE | MPI_MODE_EXCL);
        MPI_File_write_at_all(brief, rank * 8, &digest, 1, MPI_UINT64_T, MPI_STATUS_IGNORE);
        pace();
        MPI_File_close(&brief);
    }
    if (number % 100 == 99) MPI_File_close(&field), MPI_File_close(&log);
}
