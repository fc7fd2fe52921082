/* Does one thing, named by its argument, that must end the job. The other ranks wait for it for ever. */
#include <mpi.h>
#include <string.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (strcmp(argv[1], "abort") == 0 && rank == 1) MPI_Abort(MPI_COMM_WORLD, 42);
    if (strcmp(argv[1], "spawn") == 0 && rank == 1) {
        MPI_Comm child;
        MPI_Comm_spawn("true", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &child, MPI_ERRCODES_IGNORE);
    }
    if (strcmp(argv[1], "share") == 0) {
        MPI_Win window;
        void *memory;
        MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
    }
#if MPI_VERSION >= 4
    if (strcmp(argv[1], "share_large") == 0) {
        MPI_Win window;
        void *memory;
        MPI_Win_allocate_shared_c(8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
    }
#endif
    if (strcmp(argv[1], "read_ordered") == 0) {
        MPI_File input;
        char byte;
        /* Not even root can make a file beside it. */
        MPI_File_open(MPI_COMM_WORLD, "/proc/version", MPI_MODE_RDONLY, MPI_INFO_NULL, &input);
        MPI_File_read_ordered(input, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE);
        MPI_File_close(&input);
    }
    if (strncmp(argv[1], "writable_", 9) == 0) {
        MPI_File file;
        MPI_Offset position;
        char byte = 'x';
        /* It may be written, but nothing can be made beside it. */
        MPI_File_open(MPI_COMM_WORLD, "/proc/self/comm", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
        if (strstr(argv[1], "write_ordered")) MPI_File_write_ordered(file, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE);
        if (strstr(argv[1], "read_shared")) MPI_File_read_shared(file, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE);
        if (strstr(argv[1], "get_position_shared")) MPI_File_get_position_shared(file, &position);
        MPI_File_close(&file);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
    return 0;
}
