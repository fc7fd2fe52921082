/* Asks for a lease and for guard pages in a mapped file, and goes on without them if they are missing. */
#include "habit.h"

#include <fcntl.h>
#include <sys/mman.h>

enum { GUARD_INSTALL = 102 };

int main(void) {
    char name[] = "leased.XXXXXX";
    int leased = mkstemp(name), has_lease = fcntl(leased, F_SETLEASE, F_WRLCK) == 0;
    char *pages = mmap(NULL, 3 << 12, PROT_READ, MAP_PRIVATE, open("/bin/sh", O_RDONLY), 0);
    if (madvise(pages + 4096, 4096, GUARD_INSTALL)) CHECK(mprotect(pages + 4096, 4096, PROT_NONE) == 0);
    THROUGH_THE_FAULTS {
        CHECK(pwrite(leased, "x", 1, 0) == 1 && fcntl(leased, F_GETLEASE) == (has_lease ? F_WRLCK : F_UNLCK));
        pace();
    }
    CHECK(close(leased) == 0 && unlink(name) == 0);
    return passed();
}
