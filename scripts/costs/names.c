/* The microseconds that it takes to make a small file, to rename it and to delete it, and to append a line to a log. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static char bytes[3000], old[32], new[32];
static int log_fd;

static long must(long result) {
    if (result < 0) perror("names"), exit(1);
    return result;
}

static void create(void) {
    int fd = must(creat(old, 0644));
    must(write(fd, bytes, sizeof bytes));
    must(close(fd));
}

static void move(void) { must(rename(old, new)); }
static void delete(void) { must(unlink(new)); }
static void append(void) { must(write(log_fd, bytes, 80)); }

static double now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void measure(const char *name, void (*call)(void), int times) {
    double start_us = now_us();
    for (int number = 0; number < times; number++) {
        sprintf(old, "old.%d", number), sprintf(new, "new.%d", number);
        call();
    }
    printf("%s %.1f  ", name, (now_us() - start_us) / times);
}

int main(int count, char **arguments) {
    int times = atoi(arguments[1]);
    measure("create", create, times);
    measure("rename", move, times);
    measure("delete", delete, times);
    log_fd = must(open("log", O_WRONLY | O_CREAT | O_APPEND, 0644));
    measure("append", append, times);
    puts("us");
    return unlink("log");
}
