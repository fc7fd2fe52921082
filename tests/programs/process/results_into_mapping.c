/* Calls that have an effect put their results into a large shared mapping, which each cut write-protects. */
#include "habit.h"
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/time.h>

enum { MIB = 1 << 20, SIZE = 48 * MIB, LAST = 1 << 30 };
static char *mapping;
static int to_reader;

/* The far end stays protected longest. */
static void *spot(int number) { return mapping + SIZE - number * MIB; }

/* It is blocked in the kernel at most cuts. */
static void *count_laps(void *unused) {
    long sum = 0, *got = spot(1);
    for (; sum < LAST; sum += *got) CHECK(read(to_reader, got, sizeof *got) == sizeof *got);
    return (void *)(sum - LAST);
}

int main(void) {
    int pair[2];
    struct rlimit limit;
    mapping = mmap(NULL, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    memset(mapping, 1, SIZE);
    CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, pair) && (to_reader = eventfd(0, 0)) >= 0);
    pthread_t reader = start(count_laps, NULL);
    sigset_t set = only(SIGUSR2);
    long lap = 0;
    THROUGH_THE_FAULTS {
        CHECK(write(to_reader, &(long){1}, sizeof lap) == sizeof lap);

        CHECK(!sigprocmask(SIG_BLOCK, &set, spot(2)) && !sigismember(spot(2), SIGUSR2));
        CHECK(!sigprocmask(SIG_UNBLOCK, &set, spot(2)) && sigismember(spot(2), SIGUSR2));

        struct itimerval *before = spot(3);
        CHECK(!setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {lap % 2 ? 0 : 9000}}, before));
        CHECK((before->it_value.tv_sec > 0) == lap % 2);

        struct iovec vector = {spot(4), sizeof lap};
        struct mmsghdr *message = spot(6);
        *message = (struct mmsghdr){.msg_hdr = {.msg_iov = &vector, .msg_iovlen = 1}};
        CHECK(write(pair[1], &lap, sizeof lap) == sizeof lap);
        CHECK(recvmmsg(pair[0], message, 1, MSG_DONTWAIT, NULL) == 1 && *(long *)spot(4) == lap);

        struct rlimit *old_limit = spot(5);
        CHECK(!getrlimit(RLIMIT_LOCKS, &limit));
        CHECK(!prlimit(0, RLIMIT_LOCKS, &(struct rlimit){1000 + lap, limit.rlim_max}, old_limit));
        CHECK(old_limit->rlim_cur == limit.rlim_cur);
        lap++, usleep(500);
    }
    CHECK(write(to_reader, &(long){LAST}, sizeof lap) == sizeof lap);
    CHECK((long)join(reader) == lap);
    return passed();
}
