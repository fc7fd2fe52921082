/* Maps two files that have the same inode number, on the file systems `a` and `b`. The second is mapped without the
 * C library, so that the journal does not hear of it, just as it does not hear of cutline's own tables. */
#include "habit.h"

#include <sys/mman.h>
#include <sys/syscall.h>

static char *map_unseen(long fd) {
    register long flags __asm__("r10") = MAP_SHARED, descriptor __asm__("r8") = fd, offset __asm__("r9") = 0;
    long result = SYS_mmap;
    __asm__ volatile("syscall" : "+a"(result) : "D"(0L), "S"(4096L), "d"(PROT_READ), "r"(flags), "r"(descriptor), "r"(offset)
                     : "rcx", "r11");
    return (char *)result;
}

static void step(int number) {
    static char *own, *input;
    if (number == 0) {
        int first = open("../a/file", O_RDWR), second = open("../b/file", O_RDONLY);
        MUST(first >= 0 && second >= 0 && ftruncate(first, (off_t)ranks * 4096) == 0);
        own = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, first, rank * 4096);
        input = map_unseen(second);
    }
    own[number % 4096] = number;
    MUST(!strcmp(input, "input"));
    pace();
}
