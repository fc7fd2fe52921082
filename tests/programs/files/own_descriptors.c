/* Two threads of each rank keep reading the start of one file, each by its own descriptor. One writes the rank's record behind that.
 * build with: -pthread */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "cues.h"

enum { BYTES = 2 << 20 };

static void *work(void *writes) {
    char *field = malloc(BYTES);
    int file = open("state", O_RDWR), rank = atoi(getenv("PMI_RANK"));
    while (!cued("end")) {
        if (lseek(file, 0, SEEK_SET) || read(file, field, BYTES) != BYTES) abort();
        if (writes && pwrite(file, &rank, sizeof rank, 2 * BYTES + rank * 65536) < 0) abort();
    }
    return NULL;
}

int main(void) {
    pthread_t reader;
    pthread_create(&reader, NULL, work, NULL);
    puts("begun"), fflush(stdout);
    work(&reader);
    return pthread_join(reader, NULL);
}
