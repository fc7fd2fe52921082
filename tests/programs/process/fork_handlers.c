/* `fork` runs the program's handlers and takes the C library's locks, while other threads hold those and write.
 * What the handlers write is rolled back like anything else. */
#include "habit.h"

#include <sys/stat.h>
#include <sys/wait.h>

static pthread_mutex_t logging = PTHREAD_MUTEX_INITIALIZER;
static FILE *diary, *tally;

static void before(void) {
    pthread_mutex_lock(&logging);
    CHECK(write(fileno(tally), "+", 1) == 1);
}

static void after(void) { pthread_mutex_unlock(&logging); }

static void *keep_diary(void *unused) {
    THROUGH_THE_FAULTS {
        pthread_mutex_lock(&logging);
        CHECK(write(fileno(diary), ".", 1) == 1);
        pthread_mutex_unlock(&logging);
        CHECK(fputc('.', diary) == '.' && fflush(NULL) == 0);
        usleep(20);
    }
    return unused;
}

int main(void) {
    char name[] = "tally.XXXXXX";
    struct stat status;
    off_t forks = 0;
    diary = tmpfile(), tally = fdopen(mkstemp(name), "w");
    CHECK(pthread_atfork(before, after, after) == 0);
    pthread_t other = start(keep_diary, NULL);
    THROUGH_THE_FAULTS {
        pid_t child = fork();
        if (child == 0) _exit(0);
        CHECK(waitpid(child, NULL, 0) == child);
        CHECK(fstat(fileno(tally), &status) == 0 && status.st_size == ++forks);
    }
    join(other);
    CHECK(unlink(name) == 0);
    return passed();
}
