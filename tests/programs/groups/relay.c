/* A group without MPI. Two threads in each rank pass messages of every size round the ring, and check each byte. */
#include "../process/habit.h"
#include <cutline.h>

enum { BYTES_MAX = 3 << 20, THREADS = 2, REPORTS = 99 };

static size_t length(long lap) { return (size_t[]){0, 17, 1500, 15000, 65536, 65537, BYTES_MAX}[lap % 7]; }

static unsigned char byte(int rank, int tag, long lap, size_t at) { return rank + 3 * tag + 7 * lap + at + (at >> 9); }

/* Each thread has a tag of its own. Rank 0 starts each lap, and says in the first message whether it is the last. */
static void *relay(void *argument) {
    int tag = (long)argument, rank = cutline_rank(), size = cutline_size();
    int next = (rank + 1) % size, previous = (rank + size - 1) % size;
    unsigned char *out = malloc(BYTES_MAX), *in = malloc(BYTES_MAX);
    for (long lap = 0, is_last = 0; !is_last; lap++) {
        cutline_snapshot();
        for (size_t at = 0; at < length(lap); at++) out[at] = byte(rank, tag, lap, at);
        for (int turn = 0; turn < 2; turn++) {
            if (turn == (rank != 0)) {
                if (rank == 0) is_last = lap > 7 && cued("end");
                cutline_send(next, tag, &is_last, sizeof is_last);
                cutline_send(next, tag, out, length(lap));
            } else {
                cutline_receive(previous, tag, &is_last, sizeof is_last);
                cutline_envelope got = cutline_receive(CUTLINE_ANY, tag, in, BYTES_MAX);
                CHECK(got.from == previous && got.tag == tag && got.bytes == length(lap));
            }
        }
        for (size_t at = 0; at < length(lap); at++) CHECK(in[at] == byte(previous, tag, lap, at));
    }
    return NULL;
}

int main(int count, char **arguments) {
    int rank = cutline_rank(), sum = 0;
    if (count > 1) {
        if (!strcmp(arguments[1], "stranger")) cutline_send(cutline_size(), 0, NULL, 0);
        cutline_send(rank, 0, "too long", 8);
        cutline_receive(rank, 0, &sum, sizeof sum);
    }
    /* It lies unreceived in every snapshot. */
    cutline_send(0, REPORTS, &rank, sizeof rank);
    pthread_t threads[THREADS];
    for (long tag = 0; tag < THREADS; tag++) threads[tag] = start(relay, (void *)tag);
    for (int tag = 0; tag < THREADS; tag++) join(threads[tag]);
    if (rank != 0) return 0;
    for (int report = 0, sender; report < cutline_size(); report++) {
        cutline_envelope got = cutline_receive(CUTLINE_ANY, CUTLINE_ANY, &sender, sizeof sender);
        CHECK(got.from == sender && got.tag == REPORTS);
        sum += sender;
    }
    printf("%d ranks, whose numbers add up to %d\n", cutline_size(), sum);
}
