/* Messages whose receiver knows exactly what they must hold.
 *
 * A message's length and bytes follow from its sender, its receiver and its number on that channel. All
 * share one tag, so a message that is lost, doubled, overtaken or damaged ends the run. */
#include "traffic.h"

#include <inttypes.h>
#include <mpi.h>
#include <string.h>

struct message {
    int from, to;
    uint64_t sequence;
    uint64_t *words;
};

static size_t bytes_min, bytes_max;
static int per_round;
static struct message *incoming, *outgoing;
static uint64_t *expected, *received_from, *sent_to;
static MPI_Request *requests; /* the receives, then the sends */
static MPI_Status *statuses;

void messages_open(const struct options *options) {
    bytes_min = options->message_bytes_min;
    bytes_max = options->message_bytes_max;
    per_round = options->messages_per_round;
    received_from = allocate(ranks * sizeof *received_from);
    sent_to = allocate(ranks * sizeof *sent_to);
    requests = allocate(2 * per_round * sizeof *requests);
    statuses = allocate(2 * per_round * sizeof *statuses);
    incoming = allocate(per_round * sizeof *incoming);
    outgoing = allocate(per_round * sizeof *outgoing);
    size_t room_bytes = bytes_max + sizeof(uint64_t);
    expected = allocate(room_bytes);
    for (int i = 0; i < per_round; i++) {
        incoming[i].words = allocate(room_bytes);
        outgoing[i].words = allocate(room_bytes);
    }
}

/* Writes the message into `words`, and returns its length in bytes. */
static int compose(const struct message *message, uint64_t *words) {
    uint64_t key = scramble(scramble((uint64_t)message->from << 32 | message->to) + message->sequence);
    size_t bytes = bytes_min + key % (bytes_max - bytes_min + 1);
    words[0] = message->sequence;
    for (size_t i = 1; i <= bytes / sizeof *words; i++) words[i] = key += GOLDEN;
    return bytes;
}

/* How many ranks ahead a message goes. Half go next door, a quarter two doors away, and so on up to 32. */
static int stride(uint64_t dice) {
    int distance = (1 << __builtin_ctzll(dice | 32)) % ranks;
    if (distance == 0) distance = 1;
    return dice >> 63 ? distance : ranks - distance;
}

void messages_begin_round(uint64_t round) {
    for (int i = 0; i < per_round; i++) {
        int ahead = stride(scramble(round * per_round + i));
        int from = (rank + ranks - ahead) % ranks, to = (rank + ahead) % ranks;
        incoming[i] = (struct message){from, rank, received_from[from]++, incoming[i].words};
        outgoing[i] = (struct message){rank, to, sent_to[to]++, outgoing[i].words};
        MPI_Irecv(incoming[i].words, bytes_max, MPI_BYTE, from, 0, MPI_COMM_WORLD, &requests[i]);
    }
    for (int i = 0; i < per_round; i++) {
        int bytes = compose(&outgoing[i], outgoing[i].words);
        MPI_Isend(outgoing[i].words, bytes, MPI_BYTE, outgoing[i].to, 0, MPI_COMM_WORLD,
                  &requests[per_round + i]);
        meter_tick("sending");
    }
}

static void check(const struct message *message, const MPI_Status *status) {
    int bytes;
    MPI_Get_count(status, MPI_BYTE, &bytes);
    if (message->words[0] != message->sequence)
        fail("expected message %" PRIu64 " from rank %d, but got message %" PRIu64, message->sequence,
             message->from, message->words[0]);
    if (bytes != compose(message, expected) || memcmp(message->words, expected, bytes))
        fail("message %" PRIu64 " from rank %d is damaged", message->sequence, message->from);
}

/* Returns a digest of what arrived. */
uint64_t messages_end_round(void) {
    uint64_t digest = 0;
    MPI_Waitall(2 * per_round, requests, statuses);
    meter_tick("waiting");
    for (int i = 0; i < per_round; i++) {
        check(&incoming[i], &statuses[i]);
        digest = scramble(digest + incoming[i].words[0]) + incoming[i].from;
        meter_tick("computing");
    }
    return digest;
}
