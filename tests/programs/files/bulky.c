/* A history that is too long to be read at every snapshot, revised here and there, and a large restart file that
 * is emptied and written anew. */
#include "habit.h"

enum { MIB = 1 << 20, HISTORY_MIB = 150 };

static void step(int number) {
    static char record[MIB + 999];
    static int history;
    if (number == 0) {
        MUST(mkdir(text("disk/%d", rank), 0755) == 0 && chdir(text("disk/%d", rank)) == 0);
        MUST((history = open("history", O_RDWR | O_CREAT, 0644)) > 0);
        for (int part = 0; part < (rank % 2 ? 1 : HISTORY_MIB); part++) bump(history, (off_t)part * MIB);
    }
    off_t size = lseek(history, 0, SEEK_END);
    bump(history, digest % size), bump(history, size - 1 - digest % 5000 % size);
    put(history, text("%d\n", number));
    pace();
    if (number > 0) witness_file("restart");
    memset(record, digest % 251, sizeof record);
    int restart = open("restart", O_WRONLY | O_CREAT | O_TRUNC, 0644);
    MUST(write(restart, record, sizeof record) == sizeof record && close(restart) == 0);
}
