/* witness DIARY_FOLDER STEPS [PAUSE_MS [SHARED_FILE]]
 *
 * Exchanges uneven traffic, keeps files, and writes down all that it sends and receives. It judges nothing: that
 * is for cutline-checker, whose `record/diary.rs` explains the entries. The diary must lie outside the rollback
 * (`--exclude`), so that it keeps the lives that were lost too. With `-` for its folder there is none.
 *
 * Output and files depend on the number of ranks and of steps alone. A test may end the run sooner by writing a
 * step that still lies ahead into the cue `last-step`. */
#include <fcntl.h>
#include <inttypes.h>
#include <mpi.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { BURST_MAX = 128, WORDS_MAX = 1 << 17, STATE_WORDS = 1 << 17, STEPS_PER_CHAPTER = 8, SLOTS = 64 };

/* All that has passed in one direction between this rank and one other. */
struct channel { uint64_t count, digest; };

static int rank, ranks;
static const char *diary_folder;
static struct channel *to, *from;
static uint64_t value, state[STATE_WORDS], stamp;
static char *items;
static int items_length;

static uint64_t mix(uint64_t a, uint64_t b) {
    a = (a ^ b) * 0x9e3779b97f4a7c15u + 1;
    return a ^ a >> 31;
}

static void must(int has_worked, const char *what) {
    if (has_worked) return;
    perror(what);
    MPI_Abort(MPI_COMM_WORLD, 3);
}

static const char *named(const char *format, ...) {
    static char names[2][4096];
    static int turn;
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(names[turn ^= 1], sizeof names[0], format, arguments);
    va_end(arguments);
    return names[turn];
}

/* Takes a new stamp, and returns the one before. */
static uint64_t restamp(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    uint64_t before = stamp, now_ns = now.tv_sec * UINT64_C(1000000000) + now.tv_nsec;
    stamp = now_ns > before ? now_ns : before + 1;
    return before;
}

static void note(char direction, int peer, struct channel channel, uint64_t sent_at) {
    items_length += sprintf(items + items_length, " %c%x:%" PRIx64 ":%" PRIx32 ":%" PRIx64, direction, peer,
                            channel.count, (uint32_t)channel.digest, sent_at);
}

/* One write, which also ends any line that a dying life left unfinished. */
static void write_entry(const char *kind, uint64_t parent) {
    if (*diary_folder != '-') {
        char *entry;
        size_t length;
        FILE *text = open_memstream(&entry, &length);
        fprintf(text, "\n%s %" PRIx64 " %" PRIx64 "%.*s .", kind, stamp, parent, items_length, items);
        fclose(text);
        int diary = open(named("%s/diary.%d", diary_folder, rank), O_WRONLY | O_CREAT | O_APPEND, 0644);
        must(write(diary, entry, length) == (ssize_t)length, "diary");
        close(diary);
        free(entry);
    }
    items_length = 0;
}

/* Neighbours talk all the time. Other pairs begin late, and then talk seldom, so that links open at any moment. */
static int burst(uint64_t step, int sender, int receiver) {
    uint64_t pair = mix(mix(7, sender), receiver), dice = mix(pair, step);
    int distance = (receiver - sender + ranks) % ranks;
    if (distance == 1) return 1 + dice % BURST_MAX;
    return distance && step >> pair % 11 && dice % (4 * ranks) == 0 ? 1 + (dice >> 20) % 8 : 0;
}

static int words_in(uint64_t dice) {
    if (dice % 5000 == 0) return WORDS_MAX;
    return dice % 12 == 0 ? 128 + (dice >> 10) % 1792 : 2;
}

/* The first word is the stamp. It counts for the channel's digest, and not for the result, which is returned. */
static uint64_t account_for(struct channel *channel, const uint64_t *words, int count) {
    uint64_t contents = count;
    for (int i = 1; i < count; i++) contents = mix(contents, words[i]);
    *channel = (struct channel){channel->count + 1, mix(mix(channel->digest, words[0]), contents)};
    return contents;
}

static void exchange(uint64_t step, int pause_ms) {
    struct { uint64_t *words; int count, peer; } messages[BURST_MAX * ranks];
    MPI_Request requests[BURST_MAX * ranks];
    int sent = 0;
    uint64_t parent = restamp();
    for (int peer = 0; peer < ranks; peer++)
        for (int left = burst(step, rank, peer); left; left--, sent++) {
            uint64_t dice = mix(value, sent);
            int count = words_in(dice);
            uint64_t *words = malloc(count * sizeof *words);
            for (int i = 0; i < count; i++) words[i] = i ? mix(dice, i) : stamp;
            account_for(&to[peer], words, count);
            if (left == 1) note('>', peer, to[peer], 0);
            messages[sent].words = words, messages[sent].count = count, messages[sent].peer = peer;
        }
    write_entry("step", parent);
    /* A trickle, so that wherever a cut falls, something is in flight. */
    for (int m = 0; m < sent; m++) {
        MPI_Isend(messages[m].words, messages[m].count, MPI_UINT64_T, messages[m].peer, 0, MPI_COMM_WORLD,
                  &requests[m]);
        if (pause_ms) usleep(1000 * pause_ms / BURST_MAX);
    }

    static uint64_t words[WORDS_MAX];
    for (int peer = 0; peer < ranks; peer++)
        for (int left = burst(step, peer, rank), count; left; left--) {
            MPI_Status status;
            MPI_Recv(words, WORDS_MAX, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, &status);
            MPI_Get_count(&status, MPI_UINT64_T, &count);
            value = mix(value, account_for(&from[peer], words, count));
            if (left == 1) note('<', peer, from[peer], words[0]);
        }
    write_entry("step", restamp());
    MPI_Waitall(sent, requests, MPI_STATUSES_IGNORE);
    while (sent--) free(messages[sent].words);
    for (int i = 0; i < 256; i++) value = state[value % STATE_WORDS] = mix(value, state[value % STATE_WORDS]);
}

/* Reads before it writes, so a write that outlives its rollback changes the result. */
static void revise(int file, off_t slot) {
    uint64_t old = 0;
    must(pread(file, &old, sizeof old, slot * 1000) >= 0, "pread");
    value = mix(value, old);
    must(pwrite(file, &value, sizeof value, slot * 1000) == sizeof value, "pwrite");
}

static void replace_restart_file(uint64_t chapter) {
    FILE *draft = fopen(named("draft.%d", rank), "wx");
    must(draft && fprintf(draft, "%" PRIx64 "\n", value) > 0 && !fclose(draft), "draft");
    must(!rename(named("draft.%d", rank), named("restart.%d.%" PRIu64, rank, chapter)), "rename");
    must(chapter == 1 || !unlink(named("restart.%d.%" PRIu64, rank, chapter - 1)), "unlink");
}

static uint64_t agree_on_last_step(uint64_t last) {
    FILE *cue = rank == 0 && getenv("TEST_CUES") ? fopen(named("%s/last-step", getenv("TEST_CUES")), "r") : NULL;
    if (cue) must(fscanf(cue, "%" SCNu64, &last) == 1 && !fclose(cue), "last-step");
    MPI_Bcast(&last, 1, MPI_UINT64_T, 0, MPI_COMM_WORLD);
    return last;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    must(argc >= 3, "usage: witness DIARY_FOLDER STEPS [PAUSE_MS [SHARED_FILE]]");
    diary_folder = argv[1];
    uint64_t last = strtoull(argv[2], NULL, 10);
    to = calloc(ranks, sizeof *to), from = calloc(ranks, sizeof *from), items = malloc(128 * ranks);
    value = rank;
    for (int i = 0; i < STATE_WORDS; i++) state[i] = value = mix(value, i);

    FILE *history = fopen(named("history.%d", rank), "a");
    int table = open(named("table.%d", rank), O_RDWR | O_CREAT, 0644);
    int shared = argc > 4 ? open(argv[4], O_RDWR | O_CREAT, 0644) : table;
    must(history && table >= 0 && shared >= 0, "open");
    setvbuf(stdout, NULL, _IOLBF, 0);
    setvbuf(history, NULL, _IOLBF, 0);

    for (uint64_t step = 1; step <= last; step++) {
        exchange(step, argc > 3 ? atoi(argv[3]) : 0);
        revise(table, value % SLOTS);
        if (step % STEPS_PER_CHAPTER) continue;
        revise(shared, value % SLOTS * ranks + rank);
        replace_restart_file(step / STEPS_PER_CHAPTER);
        fprintf(history, "%" PRIu64 " %016" PRIx64 "\n", step, value);
        printf("rank %d: step %" PRIu64 " gives %016" PRIx64 "\n", rank, step, value);
        last = agree_on_last_step(last);
    }
    for (int i = 0; i < STATE_WORDS; i++) value = mix(value, state[i]);
    printf("rank %d: the result is %016" PRIx64 "\n", rank, value);
    for (int peer = 0; peer < ranks; peer++) note('>', peer, to[peer], 0), note('<', peer, from[peer], 0);
    write_entry("end", restamp());
    MPI_Finalize();
}
