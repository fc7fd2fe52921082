/* Two open files lose the names that they were opened by. One has another name, which the rank has never seen made,
 * and the second has none. */
#include "habit.h"

static void step(int number) {
    static int bereft, orphan;
    if (number == 0) {
        MUST(system(text("mkdir far.%d && touch opened.%d && ln opened.%d far.%d/other", rank, rank, rank, rank)) == 0);
        MUST((bereft = open(text("opened.%d", rank), O_RDWR)) > 0 && unlink(text("opened.%d", rank)) == 0);
        MUST((orphan = open(text("orphan.%d", rank), O_RDWR | O_CREAT, 0644)) > 0);
        put(orphan, "not empty"), MUST(unlink(text("orphan.%d", rank)) == 0);
    }
    bump(bereft, 0), bump(orphan, 0);
    MUST(fsync(bereft) == 0);
    witness_file(text("far.%d/other", rank));
    pace();
}
