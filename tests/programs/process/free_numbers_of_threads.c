/* Two threads each keep taking one of the two lowest free descriptor numbers. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static int source;
static _Atomic int surprises;

static void *work(void *number) {
    for (int round = 0, fd = *(int *)number; round < 200000; round++) {
        surprises += dup2(source, fd) != fd || write(fd, "x", 1) != 1;
        close(fd);
    }
    return NULL;
}

int main(void) {
    pthread_t other;
    source = open("/dev/null", O_WRONLY);
    int numbers[] = {dup(1), dup(1)};
    close(numbers[0]), close(numbers[1]);
    pthread_create(&other, NULL, work, numbers);
    work(numbers + 1);
    pthread_join(other, NULL);
    printf("%d surprises\n", surprises);
}
