// Prints the nanoseconds that each kind of call takes on inputs. `looks.sh` lays those out.
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static double now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e9 + now.tv_nsec;
}

#define TIME(name, times, work) do { \
    double began = now_ns(); \
    for (int i = 0; i < (times); i++) { work; } \
    printf("%s %.0f  ", name, (now_ns() - began) / (times)); \
} while (0)

static struct stat status;

static const char *input(int number) {
    static char name[32];
    sprintf(name, "in/%d", number);
    return name;
}

static void read_whole(const char *name) {
    char bytes[4096];
    int fd = open(name, O_RDONLY);
    assert(!fstat(fd, &status) && read(fd, bytes, sizeof bytes) == status.st_size && !close(fd));
}

int main(int count, char **arguments) {
    int times = count > 1 ? atoi(arguments[1]) : 500000, fd = open("in/0", O_RDONLY);
    char byte;
    TIME("stat", times, assert(!stat("in/0", &status)));
    TIME("absent", times, assert(stat("STOP", &status)));
    TIME("access", times, assert(!access("in/1", R_OK)));
    TIME("open", times, assert(!close(open("in/2", O_RDONLY))));
    TIME("whole", times, read_whole("in/3"));
    TIME("pread", times, assert(pread(fd, &byte, 1, 0) == 1 && byte == '0'));
    TIME("first-stat", 2000, assert(!stat(input(i), &status)));
    TIME("first-whole", 2000, read_whole(input(2000 + i)));
    TIME("stat-2000", times, assert(!stat(input(i % 2000), &status)));
    puts("");
}
