/* A child that inherits a writable mapping gets a thread of cutline's, whatever state the loader was forked in. */
#include "habit.h"
#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/wait.h>

static void *load_and_unload(void *unused) {
    THROUGH_THE_FAULTS {
        void *library = dlopen("libquadmath.so.0", RTLD_LAZY);
        CHECK(library && dlclose(library) == 0);
    }
    return unused;
}

int main(void) {
    char name[] = "mapped.XXXXXX";
    int fd = mkstemp(name), status;
    CHECK(unlink(name) == 0 && ftruncate(fd, 4096) == 0);
    CHECK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0) != MAP_FAILED);
    pthread_t loader = start(load_and_unload, NULL);
    THROUGH_THE_FAULTS {
        if (fork() == 0) _exit(0);
        CHECK(wait(&status) > 0 && status == 0);
        pace();
    }
    join(loader);
    return passed();
}
