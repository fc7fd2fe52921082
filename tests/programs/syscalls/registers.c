/* Sleeps by inline assembly, so that snapshots fall inside a trapped call, with values in the widest registers. */
#include "../files/habit.h"

#include <sys/syscall.h>

static void step(int number) {
    uint64_t before[4] = {number, 2, 3, ~number}, after[4];
    struct timespec nap = {0, getenv("TEST_CUES") && !cued("end") ? 20000000 : 1};
    long result = SYS_nanosleep;
    char is_carry_kept = 1;
    if (__builtin_cpu_supports("avx")) {
        __asm__ volatile("vmovdqu %3, %%ymm1; stc; syscall; setc %2; vmovdqu %%ymm1, %1; vzeroupper"
                         : "+a"(result), "=m"(after), "=m"(is_carry_kept)
                         : "m"(before), "D"(&nap), "S"(0)
                         : "rcx", "r11", "xmm1", "memory");
        MUST(result == 0 && is_carry_kept && !memcmp(before, after, sizeof after));
    } else {
        pace();
    }
}
