/* A library that asks to be started before every other.
 * build with: -shared -fPIC -Wl,-z,initfirst */
__attribute__((constructor)) static void begin(void) {}
