/* history MEBIBYTES NAME...: history files with a count of records at their start, as netCDF has it. They are open
 * until the cue "close". Then one more file, "month/later", is made from start to end, and the program waits for "end".
 * A file called "reopened" is closed while the program waits for that first cue. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cues.h"

static void add_record(int fd, size_t bytes) {
    long count = 0;
    char *record = malloc(bytes);
    if (pread(fd, &count, sizeof count, 0) < 0) exit(1);
    for (size_t at = 0; at < bytes; at++) record[at] = 'a' + (at * at + count) % 23;
    count++;
    if (pwrite(fd, &count, sizeof count, 0) < 0 || lseek(fd, 0, SEEK_END) < 0 || write(fd, record, bytes) < 0) exit(1);
    free(record);
}

static void announce(const char *text, const char *cue) {
    puts(text), fflush(stdout);
    await_cue(cue);
}

int main(int count, char **arguments) {
    int files[64];
    MPI_Init(&count, &arguments);
    for (int file = 2; file < count; file++) {
        files[file] = open(arguments[file], O_RDWR | O_CREAT | O_EXCL, 0644);
        add_record(files[file], 1000 + ((size_t)atoi(arguments[1]) << 20));
        if (!strcmp(arguments[file], "reopened")) close(files[file]);
    }
    announce("open", "close");
    for (int file = 2; file < count; file++)
        if (!strcmp(arguments[file], "reopened")) files[file] = open(arguments[file], O_RDWR);
    for (int file = 2; file < count; file++) add_record(files[file], 5000), close(files[file]);
    if (mkdir("month", 0755) != 0) return 1;
    int later = open("month/later", O_RDWR | O_CREAT | O_EXCL, 0644);
    add_record(later, 5000), close(later);
    announce("closed", "end");
    return MPI_Finalize();
}
