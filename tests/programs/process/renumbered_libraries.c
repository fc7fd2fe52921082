/* The loader tells libraries apart by their inode numbers, which the test changes as a move to another disk would. */
#include "habit.h"
#include <dlfcn.h>

int main(void) {
    void *gone = dlopen("./gone.so", RTLD_LAZY), *kept = dlopen("./kept.so", RTLD_LAZY);
    CHECK(gone && kept && puts("loaded") > 0);
    THROUGH_THE_FAULTS pace();
    void *heir = dlopen("./heir.so", RTLD_LAZY);
    CHECK(heir && heir != gone && dlsym(heir, "sqrtq"));
    CHECK(dlopen(realpath("kept.so", NULL), RTLD_LAZY) == kept);
    return passed();
}
