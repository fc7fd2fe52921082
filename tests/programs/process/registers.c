/* Vector registers and the rounding mode are live at every cut, also under a signal handler.
 * build with: -frounding-math -lm */
#include "habit.h"
#include <fenv.h>
#include <sys/time.h>

enum { ADDITIONS = 20000000 };
typedef double Vector __attribute__((vector_size(64)));

static void dawdle(int signal) {
    for (volatile int spin = 0; spin < 1000000; spin++) {}
}

__attribute__((target_clones("avx512f", "avx", "default"))) static void add_up(void) {
    Vector sum = {0}, step = {1, 2, 3, 4, 5, 6, 7, 8};
    for (int count = 0; count < ADDITIONS; count++) sum += step;
    for (int lane = 0; lane < 8; lane++) CHECK(sum[lane] == (lane + 1.0) * ADDITIONS);
}

int main(void) {
    volatile double tiny = 1e-30;
    volatile long double tinier = 1e-40L;
    fesetround(FE_UPWARD);
    handle(SIGVTALRM, dawdle, SA_RESTART);
    CHECK(!setitimer(ITIMER_VIRTUAL, &(struct itimerval){{0, 8000}, {0, 8000}}, NULL));
    THROUGH_THE_FAULTS {
        add_up();
        CHECK(1 + tiny > 1 && 1 + tinier > 1);
    }
    return passed();
}
