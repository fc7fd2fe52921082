/* Does what its arguments say, one after another: `open=NAME` (privately), `log=NAME` (only to append),
 * `over=NAME` (only to write), `empty=NAME`, `write=TEXT`, `add=TEXT` (at the end), `mode=OCTAL`, `remove=NAME`,
 * `show=NAME`, and `await=CUE`, which first prints "awaits CUE". */
#include "cues.h"

#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int file = -1;
    for (int index = 1; index < count; index++) {
        const char *order = words[index], *what = strchr(order, '=') + 1;
        if (!strncmp(order, "open=", 5) && (file = open(what, O_RDWR | O_CREAT, 0600)) < 0) abort();
        if (!strncmp(order, "log=", 4) && (file = open(what, O_WRONLY | O_APPEND)) < 0) abort();
        if (!strncmp(order, "over=", 5) && (file = open(what, O_WRONLY)) < 0) abort();
        if (!strncmp(order, "empty=", 6) && close(open(what, O_WRONLY | O_TRUNC))) abort();
        if (!strncmp(order, "write=", 6) && write(file, what, strlen(what)) < 0) abort();
        if (!strncmp(order, "add=", 4) && (lseek(file, 0, SEEK_END) < 0 || write(file, what, strlen(what)) < 0)) abort();
        if (!strncmp(order, "mode=", 5) && fchmod(file, strtol(what, NULL, 8))) abort();
        if (!strncmp(order, "remove=", 7) && unlink(what)) abort();
        if (!strncmp(order, "show=", 5)) {
            char text[100] = "";
            if (read(open(what, O_RDONLY), text, sizeof text - 1) < 0) abort();
            printf("%s\n", text);
        }
        if (!strncmp(order, "await=", 6)) printf("awaits %s\n", what), fflush(stdout), await_cue(what);
    }
    return MPI_Finalize();
}
