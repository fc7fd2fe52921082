/* Has 48 MB of constants in its program, and maps a table of 48 MB privately. It changes one page of that. */
#include "habit.h"
#include <fcntl.h>
#include <sys/mman.h>

enum { BYTES = 48 << 20 };

__asm__(".pushsection .rodata\nconstants: .fill 48 << 20, 1, 7\n.popsection");
extern const volatile char constants[BYTES];

int main(void) {
    int fd = open("table", O_RDONLY);
    volatile char *table = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
    CHECK(table != MAP_FAILED && close(fd) == 0);
    table[1 << 20] = 0, table[(1 << 20) + 1] = 3;
    puts("mapped"), fflush(stdout);
    await_cue("end");
    for (long at = 0; at < BYTES; at += 4096) CHECK(constants[at] == 7 && table[at] == (at == 1 << 20 ? 0 : 1));
    CHECK(table[(1 << 20) + 1] == 3);
    return passed();
}
