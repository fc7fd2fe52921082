/* four_steps [DIRECTORY]: rank 0 writes one record to each of four history files at each of four steps, and then makes
 * "done.STEP". Step N waits for the cue "N", and the end for "end".
 *   appended  is opened for each record, and gets a heading if it is new;
 *   sized     is opened for each record too, but has its final size from the start;
 *   held      stays open until the last step;
 *   sub/late  is like "appended", but begins at step 2.
 * With BUSY, a second thread writes to another file all the time. With CHILD, a child appends, and exits without closing. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include "cues.h"

static void check(int is_fine) {
    if (!is_fine) perror("four_steps"), exit(1);
}

static void append(const char *name, const char *record) {
    int is_new = access(name, F_OK) != 0;
    int status;
    if (getenv("CHILD") && fork() != 0) return check(wait(&status) > 0 && status == 0);
    FILE *file = fopen(name, "a");
    check(file && fprintf(file, "%s%s", is_new ? "#" : "", record) > 0 && fflush(file) == 0);
    if (getenv("CHILD")) _exit(0);
    check(fclose(file) == 0);
}

static void *keep_writing(void *started) {
    static char bytes[1 << 20];
    int fd = open("busy", O_WRONLY | O_CREAT, 0644);
    for (;; *(_Atomic int *)started = 1) check(pwrite(fd, bytes, sizeof bytes, 0) > 0);
}

int main(int count, char **arguments) {
    int rank, held = -1;
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    check(count == 1 || chdir(arguments[1]) == 0);
    static _Atomic int started;
    if (getenv("BUSY")) check(pthread_create(&(pthread_t){0}, NULL, keep_writing, &started) == 0);
    while (getenv("BUSY") && !started) usleep(1000);
    for (int step = 1; step <= 4 && rank == 0; step++) {
        char record[] = {'0' + step, 0}, done[16];
        if (step == 1) held = open("held", O_WRONLY | O_CREAT, 0644);
        else await_cue(record);
        append("appended", record);
        int sized = open("sized", O_WRONLY | O_CREAT, 0644);
        check(ftruncate(sized, 4) == 0 && pwrite(sized, record, 1, step - 1) == 1 && close(sized) == 0);
        check(write(held, record, 1) == 1 && (step < 4 || close(held) == 0));
        check(step != 2 || mkdir("sub", 0755) == 0);
        if (step >= 2) append("sub/late", record);
        sprintf(done, "done.%d", step);
        check(mkdir(done, 0755) == 0);
    }
    await_cue("end");
    return MPI_Finalize();
}
