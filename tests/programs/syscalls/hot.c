/* Makes, many times each, the calls that real programs make in their inner loops.
 * build with: -fopenmp -pthread */
#include <omp.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    pthread_barrier_t barrier;
    pthread_barrier_init(&barrier, NULL, 2);
    long sum = 0;
#pragma omp parallel num_threads(2) reduction(+ : sum)
    for (int round = 0; round < 2000; round++) {
        sigset_t mask;
        sched_yield();
        clock();
        pthread_sigmask(SIG_BLOCK, NULL, &mask);
        madvise(page, 4096, MADV_DONTNEED);
        pthread_barrier_wait(&barrier);
        if (omp_get_thread_num() == 0) sum += !brk(sbrk(0));
#pragma omp barrier
    }
    printf("%ld\n", sum);
}
