/* MPI-IO: collective and independent writes to one file, a shared file pointer, and files of one rank. */
#define STEPS 500
#include "exercise.h"

enum { COUNT = 64, STEPS_PER_FILE = 100 };
static const int MODE = MPI_MODE_CREATE | MPI_MODE_RDWR;

static MPI_File open_file(MPI_Comm communicator, const char *kind, int number) {
    char name[32];
    MPI_File file;
    snprintf(name, sizeof name, "%s.%d", kind, number);
    REQUIRE(MPI_File_open(communicator, name, MODE, MPI_INFO_NULL, &file) == MPI_SUCCESS);
    MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
    return file;
}

/* The ranks' values alternate in the file. */
static void view_own_column(MPI_File file) {
    MPI_Datatype column;
    MPI_Type_create_resized(MPI_DOUBLE, 0, size * sizeof(double), &column);
    MPI_Type_commit(&column);
    MPI_File_set_view(file, rank * sizeof(double), MPI_DOUBLE, column, "native", MPI_INFO_NULL);
    MPI_Type_free(&column);
}

/* Reads, changes and writes back, which would go wrong if a restore left the file ahead of the ranks. */
static void add_in_place(MPI_File file, MPI_Offset place, const double *values) {
    double sums[COUNT] = {0};
    MPI_File_read_at(file, place, sums, COUNT, MPI_DOUBLE, MPI_STATUS_IGNORE);
    for (int i = 0; i < COUNT; i++) sums[i] += values[i];
    dawdle();
    MPI_File_write_at(file, place, sums, COUNT, MPI_DOUBLE, MPI_STATUS_IGNORE);
    NOTE(sums);
}

static void step(int number) {
    static MPI_File history, ordered, totals;
    double values[COUNT];
    if (number % STEPS_PER_FILE == 0) {
        history = open_file(WORLD, "history", number);
        ordered = open_file(WORLD, "ordered", number);
        totals = open_file(WORLD, "totals", number);
        view_own_column(history);
    }
    fill(values, COUNT, number);
    MPI_File_write_all(history, values, COUNT, MPI_DOUBLE, MPI_STATUS_IGNORE);
    dawdle();
    MPI_File_write_ordered(ordered, values, 1 + rank, MPI_DOUBLE, MPI_STATUS_IGNORE);
    dawdle();
    add_in_place(totals, rank * sizeof values, values);

    MPI_File own = open_file(MPI_COMM_SELF, "own", rank);
    add_in_place(own, 0, values);
    MPI_File_write_shared(own, values, 1, MPI_DOUBLE, MPI_STATUS_IGNORE);
    dawdle();
    MPI_File_close(&own);

    MPI_File_read_at_all(history, number % STEPS_PER_FILE / 2 * COUNT, values, COUNT, MPI_DOUBLE, MPI_STATUS_IGNORE);
    NOTE(values);
    dawdle();
    if (number % STEPS_PER_FILE == STEPS_PER_FILE - 1) {
        MPI_File_close(&history), MPI_File_close(&ordered), MPI_File_close(&totals);
    }
}
