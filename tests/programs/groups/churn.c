/* Threads leave scratch memory out and take it back all through the cuts, whole and in parts, while children are started. */
#include "../process/habit.h"
#include <cutline.h>
#include <sys/mman.h>
#include <sys/wait.h>

enum { THREADS = 4, WORDS = 1 << 19, PAGE_WORDS = 512 };

/* The threads' shares lie end to end, so that neighbours share a page. */
static long *shares;

static void *churn(void *argument) {
    long *words = shares + (long)argument * (WORDS + 37), lap = 0;
    unsigned dice = (long)argument;
    THROUGH_THE_FAULTS {
        lap++;
        for (long at = 0; at < WORDS + 37; at++) words[at] = lap + at;
        long from = rand_r(&dice) % WORDS, to = from + rand_r(&dice) % (WORDS + 37 - from), middle = (from + to) / 2;
        cutline_leave_out(words + middle, (to - middle) * sizeof *words);
        cutline_leave_out(words + from, (to - from) * sizeof *words);
        usleep(2000);
        cutline_keep(words + from, (middle - from) * sizeof *words);
        for (long at = from; at < middle; at++) {
            CHECK(words[at] == lap + at || !words[at]);
            words[at] = -at;
        }
        usleep(2000);
        cutline_keep(words + middle, (to - middle) * sizeof *words);
        for (long at = 0; at < WORDS + 37; at++)
            CHECK(at >= from && at < middle ? words[at] == -at : words[at] == lap + at || (at >= middle && at < to && !words[at]));
    }
    return NULL;
}

int main(void) {
    size_t bytes = THREADS * (WORDS + PAGE_WORDS) * sizeof *shares;
    shares = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(shares, bytes, MADV_HUGEPAGE);
    /* The program's own advice has to be lifted at each cut, beside ours. */
    long *unforked = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), lap = 0;
    CHECK(madvise(unforked, 4096, MADV_WIPEONFORK) == 0);
    pthread_t threads[THREADS];
    for (long index = 0; index < THREADS; index++) threads[index] = start(churn, (void *)index);
    THROUGH_THE_FAULTS {
        CHECK((*unforked)++ == lap++);
        int status;
        if (fork() == 0) cutline_snapshot(), cutline_keep(shares, bytes), _exit(shares[WORDS / 2] < -WORDS);
        CHECK(wait(&status) > 0 && status == 0);
        usleep(30000);
    }
    for (int index = 0; index < THREADS; index++) join(threads[index]);
    return passed();
}
