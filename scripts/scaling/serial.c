/* serial RANKS STEPS
 *
 * Gives the witness's output and files in one process, for more ranks than mpirun can start on one machine. It uses the
 * witness's own arithmetic and file calls, with /dev/null for the SHARED_FILE, and sends nothing. Check it against
 * mpirun at a size that fits. */
#define main witness_main
#include "../../tests/programs/chaos/witness.c"
#undef main

struct message { int receiver; uint64_t contents; };

static uint64_t *values, (*states)[STATE_WORDS];

/* A rank receives in the order of the senders, which is the order in which the messages are made here. */
static void exchange_all(uint64_t step, struct message *messages) {
    static uint64_t words[WORDS_MAX];
    struct channel unused = {0};
    size_t made = 0;
    for (int sender = 0; sender < ranks; sender++)
        for (int receiver = 0, sent = 0; receiver < ranks; receiver++)
            for (int left = burst(step, sender, receiver); left; left--, sent++) {
                uint64_t dice = mix(values[sender], sent);
                int count = words_in(dice);
                for (int i = 1; i < count; i++) words[i] = mix(dice, i);
                messages[made++] = (struct message){receiver, account_for(&unused, words, count)};
            }
    for (struct message *it = messages; it < messages + made; it++)
        values[it->receiver] = mix(values[it->receiver], it->contents);
}

static void finish_step(uint64_t step) {
    uint64_t *own = states[rank];
    value = values[rank];
    for (int i = 0; i < 256; i++) value = own[value % STATE_WORDS] = mix(value, own[value % STATE_WORDS]);
    int table = open(named("table.%d", rank), O_RDWR | O_CREAT, 0644);
    must(table >= 0, "table");
    revise(table, value % SLOTS);
    if (step % STEPS_PER_CHAPTER == 0) {
        value = mix(value, 0);
        replace_restart_file(step / STEPS_PER_CHAPTER);
        FILE *history = fopen(named("history.%d", rank), "a");
        must(history && fprintf(history, "%" PRIu64 " %016" PRIx64 "\n", step, value) > 0 && !fclose(history), "history");
        printf("rank %d: step %" PRIu64 " gives %016" PRIx64 "\n", rank, step, value);
    }
    must(!close(table), "table");
    values[rank] = value;
}

int main(int argc, char **argv) {
    must(argc == 3, "usage: serial RANKS STEPS");
    ranks = atoi(argv[1]);
    values = calloc(ranks, sizeof *values), states = calloc(ranks, sizeof *states);
    struct message *messages = calloc((size_t)ranks * (BURST_MAX + 8 * ranks), sizeof *messages);
    must(values && states && messages, "calloc");
    for (rank = 0; rank < ranks; rank++) {
        values[rank] = rank;
        for (int i = 0; i < STATE_WORDS; i++) states[rank][i] = values[rank] = mix(values[rank], i);
    }
    for (uint64_t step = 1, last = strtoull(argv[2], NULL, 10); step <= last; step++) {
        exchange_all(step, messages);
        for (rank = 0; rank < ranks; rank++) finish_step(step);
    }
    for (rank = 0; rank < ranks; rank++) {
        for (int i = 0; i < STATE_WORDS; i++) values[rank] = mix(values[rank], states[rank][i]);
        printf("rank %d: the result is %016" PRIx64 "\n", rank, values[rank]);
    }
}
