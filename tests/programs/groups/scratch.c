/* An MPI program that gives both hints, and checks every byte in and around its scratch memory.
 * build with: -no-pie -fno-pie */
#include "../process/habit.h"
#include <cutline.h>
#include <fcntl.h>
#include <mpi.h>
#include <sys/mman.h>

enum { PAGE = 4096, LARGE = 64 << 20, SMALL = 20 * PAGE, MARGIN = 1001, AREAS = 6 };

/* The scratch memory is all of an area but a margin at each end, so it shares pages with its neighbours. */
typedef struct {
    unsigned char *start;
    size_t bytes;
    int can_be_left_out;
} Area;

static unsigned char byte(size_t at) { return (at * 0x9e3779b97f4a7c15 >> 56) | 1; }

static void fill(Area area) {
    for (size_t at = 0; at < area.bytes; at++) area.start[at] = byte(at);
}

static void leave_out(Area area) { cutline_leave_out(area.start + MARGIN, area.bytes - 2 * MARGIN); }

static void keep(Area area) { cutline_keep(area.start + MARGIN, area.bytes - 2 * MARGIN); }

static void check(Area area, int was_restored) {
    uintptr_t start = (uintptr_t)area.start, first = (start + MARGIN + PAGE - 1) / PAGE;
    for (size_t at = 0; at < area.bytes; at++) {
        int is_inside = (start + at) / PAGE >= first && (start + at) / PAGE < (start + area.bytes - MARGIN) / PAGE;
        CHECK(area.start[at] == (was_restored && area.can_be_left_out && is_inside ? 0 : byte(at)));
    }
}

static unsigned char *map(void *address, int flags, int fd) {
    unsigned char *start = mmap(address, SMALL, PROT_READ | PROT_WRITE, flags | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

/* Says that this stage has been reached, and waits there. Only the last rank asks for the snapshot. */
static void stage(const char *name) {
    int rank, size;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == size - 1) cutline_snapshot();
    if (rank == 0) puts(name);
    await_cue(name);
}

int main(int count, char **arguments) {
    static unsigned char in_statics[SMALL];
    unsigned char on_stack[SMALL];
    MPI_Init(&count, &arguments);
    FILE *file = tmpfile();
    CHECK(ftruncate(fileno(file), SMALL) == 0);
    Area areas[AREAS] = {{malloc(LARGE), LARGE, 1}, {malloc(SMALL), SMALL, 1}, {in_statics, SMALL, 1}, {on_stack, SMALL, 1},
                         {map(NULL, MAP_SHARED, -1), SMALL, 0}, {map(NULL, MAP_SHARED, fileno(file)), SMALL, 0}};
    for (int index = 0; index < AREAS; index++) fill(areas[index]);
    stage("full");

    for (int index = 0; index < AREAS; index++) leave_out(areas[index]);
    if (count > 1) areas[0].start[LARGE / 2] = 0;
    /* The hint must end with the mapping, though its addresses are used again. */
    Area successor = {map(NULL, MAP_PRIVATE, -1), SMALL, 0};
    leave_out(successor);
    fill((Area){map(successor.start, MAP_PRIVATE | MAP_FIXED, -1), SMALL, 0});
    stage("lean");

    for (int index = 0; index < AREAS; index++) keep(areas[index]);
    for (int index = 0; index < AREAS; index++) check(areas[index], getenv("TEST_CUES") != NULL), fill(areas[index]);
    stage("kept");

    for (int index = 0; index < AREAS; index++) check(areas[index], 0);
    check(successor, 0);
    MPI_Finalize();
}
