/* A library whose constructor appends to a file without the C library.
 * build with: -shared -fPIC */
#include "raw.h"

__attribute__((constructor)) static void begin(void) { raw_append("unseen"); }
