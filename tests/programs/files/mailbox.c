/* Ranks that talk through files alone: a token is handed round by creating, renaming and deleting. */
#include "habit.h"

static void step(int number) {
    for (int lap = 0; lap < 2; lap++) {
        if (number + lap + rank > 0) {
            while (access(text("for.%d", rank), F_OK) != 0) usleep(200);
            witness_file(text("for.%d", rank));
            MUST(unlink(text("for.%d", rank)) == 0);
        }
        int route = open("route", O_WRONLY | O_CREAT | O_APPEND, 0644);
        int letter = open("draft", O_WRONLY | O_CREAT | O_EXCL, 0644);
        put(route, text("%d ", rank)), put(letter, text("%lx\n", digest));
        close(route), close(letter);
        MUST(rename("draft", text("for.%d", (rank + 1) % ranks)) == 0);
    }
    pace();
}
