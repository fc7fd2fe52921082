/* Messages go from one large shared mapping straight into another, often while their receiver is outside MPI. Such
 * mappings are write-protected at each cut, and the keeper may be the one to run into that. */
#define STEPS 1500
#include "../mpi/exercise.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

enum { WORDS = 1 << 20, PARTS = 16, PART = WORDS / PARTS };

static long *map(int fd) {
    REQUIRE(fd < 0 || ftruncate(fd, WORDS * sizeof(long)) == 0);
    return mmap(NULL, WORDS * sizeof(long), PROT_READ | PROT_WRITE, MAP_SHARED | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0);
}

static void step(int number) {
    static long *fields[2];
    if (number == 0) {
        char name[32];
        snprintf(name, sizeof name, "field.%d", rank);
        fields[0] = map(-1);
        fields[1] = map(open(name, O_RDWR | O_CREAT, 0644));
    }
    long *from = fields[number % 2], *to = fields[1 - number % 2];
    MPI_Request requests[2 * PARTS];
    for (int at = 0; at < WORDS; at += 64) from[at] = from[at] * 3 + to[at] + rank + at;
    for (int part = 0; part < PARTS; part++) {
        MPI_Irecv(to + part * PART, PART, MPI_LONG, left, part, WORLD, &requests[part]);
        MPI_Isend(from + part * PART, PART >> part, MPI_LONG, right, part, WORLD, &requests[PARTS + part]);
    }
    dawdle();
    MPI_Waitall(2 * PARTS, requests, MPI_STATUSES_IGNORE);
    for (int at = 0; at < WORDS; at += 4096) NOTE(to[at]);
}
