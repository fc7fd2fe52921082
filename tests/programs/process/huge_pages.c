/* Maps explicit huge pages, anonymous ones or a file's. None is reserved or touched, so the machine needs no pool. */
#include "habit.h"
#include <sys/mman.h>

int main(int count, char **arguments) {
    int fd = strcmp(arguments[1], "file") ? -1 : memfd_create("field", MFD_HUGETLB);
    int flags = MAP_PRIVATE | MAP_NORESERVE | (fd < 0 ? MAP_ANONYMOUS | MAP_HUGETLB : 0);
    CHECK(mmap(NULL, 2 << 20, PROT_READ | PROT_WRITE, flags, fd, 0) != MAP_FAILED);
    close(fd);
    puts("mapped"), fflush(stdout);
    await_cue("end");
}
