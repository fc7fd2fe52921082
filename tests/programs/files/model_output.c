/* All that a model does to its files, at once. Most files stay open and are never synced, so a client of a
 * network file system always has writes to them in its cache. Each step waits for its cue, since no fixed pace
 * suits emulated machines. */
#include "habit.h"

enum { PAGE = 4096, FIELD_WORDS = 1000, STEPS_PER_RESTART = 4, STEPS_PER_MONTH = 7 };

/* Each record is written twice, a step apart, and then never again. So nothing later can hide a stale write. */
static void draft_and_finish_records(int fd, int number) {
    char page[PAGE];
    memset(page, 'd', sizeof page);
    MUST(pwrite(fd, page, sizeof page, (off_t)number * PAGE) == PAGE);
    memset(page, 'f', sizeof page);
    if (number > 0) MUST(pwrite(fd, page, sizeof page, (off_t)(number - 1) * PAGE) == PAGE);
}

static void replace_restart_file(int number) {
    const char *name = text("restart.%d", rank), *draft = text("restart.%d.new", rank);
    if (number > 0) witness_file(name);
    int fd = open(draft, O_WRONLY | O_CREAT | O_EXCL, 0666);
    MUST(fd >= 0);
    put(fd, text("step %d %016lx\n", number, digest));
    MUST(close(fd) == 0 && rename(draft, name) == 0);
}

/* Open for a month, with a count in its header that is rewritten at every step, as netCDF's is. */
static void write_month(int number) {
    static int fd;
    int day = number % STEPS_PER_MONTH;
    if (day == 0) fd = open(text("month%d.%d", number / STEPS_PER_MONTH, rank), O_RDWR | O_CREAT | O_TRUNC, 0666);
    MUST(pwrite(fd, &digest, sizeof digest, (day + 1) * PAGE) == sizeof digest);
    bump(fd, 0);
    if (day == STEPS_PER_MONTH - 1) MUST(close(fd) == 0);
}

/* Keeps the newest two of its directories, and rewrites a status file in place. */
static void write_dump(int number) {
    int dump = number / STEPS_PER_RESTART;
    MUST(mkdir(text("dump%d.%d", dump, rank), 0777) == 0);
    const char *names[] = {text("dump%d.%d/field", dump, rank), text("status.%d", rank)};
    for (int name = 0; name < 2; name++) {
        if (name == 1 && dump > 0) witness_file(names[name]);
        int fd = creat(names[name], 0666);
        put(fd, text("%0*lx\n", 40 - dump, digest));
        MUST(close(fd) == 0);
    }
    if (dump < 2) return;
    witness_file(text("dump%d.%d/field", dump - 2, rank));
    MUST(unlink(text("dump%d.%d/field", dump - 2, rank)) == 0 && rmdir(text("dump%d.%d", dump - 2, rank)) == 0);
}

/* The ranks' parts of one file share pages. */
static void write_history(int number) {
    static MPI_File history;
    uint64_t field[FIELD_WORDS];
    int mode = MPI_MODE_CREATE | MPI_MODE_WRONLY;
    if (number == 0) MUST(!MPI_File_open(MPI_COMM_WORLD, "history", mode, MPI_INFO_NULL, &history));
    for (int word = 0; word < FIELD_WORDS; word++) field[word] = digest + word;
    MPI_Offset offset = ((MPI_Offset)number * ranks + rank) * sizeof field;
    MUST(!MPI_File_write_at_all(history, offset, field, FIELD_WORDS, MPI_UINT64_T, MPI_STATUS_IGNORE));
}

static void step(int number) {
    static int log, total, records;
    while (!cued(text("step.%d", number))) usleep(200000);
    if (number == 0) {
        MUST((log = open(text("log.%d", rank), O_WRONLY | O_CREAT | O_APPEND, 0666)) >= 0);
        MUST((total = open(text("total.%d", rank), O_RDWR | O_CREAT, 0666)) >= 0);
        MUST((records = open(text("records.%d", rank), O_RDWR | O_CREAT, 0666)) >= 0);
    }
    put(log, text("step %d %016lx\n", number, digest));
    bump(total, 0);
    draft_and_finish_records(records, number);
    write_month(number);
    write_history(number);
    if (number % STEPS_PER_RESTART == 0) replace_restart_file(number), write_dump(number);
}
