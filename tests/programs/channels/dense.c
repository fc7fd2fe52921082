/* As huge.c, with a message small enough for no word to be zero: each says where it belongs and in which round.
 * So a restore that loses any part of what it had received or recorded cannot go unnoticed. */
#define WORDS ((1 << 22) + 54321)
#define LANDMARK 1
#include "huge.c"
