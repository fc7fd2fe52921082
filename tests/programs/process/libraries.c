/* Libraries are loaded and unloaded all the time, and one stays loaded throughout. */
#include "habit.h"
#include <dlfcn.h>

static void *load(const char *name) {
    void *library = dlopen(name, RTLD_LAZY);
    CHECK(library);
    return library;
}

int main(void) {
    void *kept = load("libm.so.6");
    THROUGH_THE_FAULTS {
        void *passing = load("libquadmath.so.0");
        __float128 (*square_root)(__float128) = dlsym(passing, "sqrtq");
        CHECK(square_root(49) == 7 && dlclose(passing) == 0);
    }
    double (*cube_root)(double) = dlsym(kept, "cbrt");
    CHECK(dlsym(load("libstdc++.so.6"), "__cxa_throw"));
    printf("%a\n", cube_root(5));
}
