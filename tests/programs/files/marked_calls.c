/* Makes each common file call many times. A trace shows fsync(-MARK) before each. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

enum { CREATE = 101, RENAME, UNLINK, APPEND, MKDIR, END };

int main(int count, char **arguments) {
    char first[32], second[32];
    MPI_Init(&count, &arguments);
    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644), failures = 0;
    for (int round = 0; round < 300; round++) {
        sprintf(first, "first.%d", round), sprintf(second, "second.%d", round);
        fsync(-CREATE);
        int fd = open(first, O_WRONLY | O_CREAT | O_TRUNC, 0644);
        failures += write(fd, "data\n", 5) != 5 || close(fd);
        fsync(-RENAME);
        failures += rename(first, second) != 0;
        fsync(-UNLINK);
        failures += unlink(second) != 0;
        fsync(-APPEND);
        failures += write(log, "line\n", 5) != 5;
        sprintf(first, "directory.%d", round);
        fsync(-MKDIR);
        failures += mkdir(first, 0755) != 0;
        fsync(-END);
    }
    return MPI_Finalize() || failures;
}
