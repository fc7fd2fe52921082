/* expect RANKS RANK STATE_BYTES MESSAGES HISTORY_BYTES STEPS [HISTORY_FILE]
 *
 * What one rank of examples/traffic must end with, worked out without MPI, for jobs that are too large for a plain run
 * on one machine. It follows the program's defaults: one array, all of it rewritten, thirty messages to a round.
 * It prints the rank's last digest, its share of the checksum, and whether the file is the history that it must have written.
 * Compare it with a small plain run before trusting it. */
#include "../../examples/traffic/traffic.h"

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { PER_ROUND = 30, BLOCK_WORDS = 2048 };

/* The rank's digest before each round of each step, and after the last. Messages do not depend on the state. */
static uint64_t *digests(uint64_t all, uint64_t me, uint64_t rounds, uint64_t steps) {
    uint64_t *digest = calloc(steps * rounds + 1, 8), *received = calloc(all, 8);
    for (uint64_t turn = 0; turn < steps * rounds; turn++) {
        uint64_t arrived = 0;
        for (uint64_t i = 0; i < PER_ROUND; i++) {
            uint64_t dice = scramble((rounds + turn) * PER_ROUND + i), distance = (1 << __builtin_ctzll(dice | 32)) % all;
            if (!distance) distance = 1;
            uint64_t from = (dice >> 63 ? me + all - distance : me + distance) % all;
            arrived = scramble(arrived + received[from]++) + from;
        }
        digest[turn + 1] = scramble(digest[turn] + arrived);
    }
    free(received);
    return digest;
}

static uint64_t smaller(uint64_t a, uint64_t b) { return a < b ? a : b; }

static int holds(FILE *history, uint64_t offset, const uint64_t *block, uint64_t bytes) {
    uint64_t written[BLOCK_WORDS];
    return !fseek(history, offset, SEEK_SET) && fread(written, 1, bytes, history) == bytes && !memcmp(written, block, bytes);
}

int main(int argc, char **argv) {
    if (argc < 7) return 2;
    const uint64_t all = atol(argv[1]), me = atol(argv[2]), words = atol(argv[3]) / 8, rounds = atol(argv[4]) / PER_ROUND;
    const uint64_t history_bytes = atol(argv[5]), steps = atol(argv[6]), *digest = digests(all, me, rounds, steps);
    FILE *history = argc > 7 ? fopen(argv[7], "r") : NULL;
    int is_right = history && !fseek(history, 0, SEEK_END) && (uint64_t)ftell(history) == steps * history_bytes;
    uint64_t share = digest[steps * rounds], block[BLOCK_WORDS];
    /* One block at a time goes through all the steps, so that it stays in the cache. */
    for (uint64_t round = 0; round < rounds; round++) {
        for (uint64_t first = words * round / rounds, end = words * (round + 1) / rounds; first < end; first += BLOCK_WORDS) {
            const uint64_t count = smaller(BLOCK_WORDS, end - first);
            for (uint64_t i = 0; i < count; i++) block[i] = scramble(me << 40 | (first + i));
            for (uint64_t step = 0; step < steps; step++) {
                const uint64_t salt = digest[step * rounds + round];
                for (uint64_t i = 0; i < count; i++) block[i] = (block[i] << 7 | block[i] >> 57) + salt;
                if (is_right && first * 8 < history_bytes)
                    is_right = holds(history, step * history_bytes + first * 8, block, smaller(count * 8, history_bytes - first * 8));
            }
            for (uint64_t i = 0; i < count; i++) share += scramble(block[i] + first + i);
        }
    }
    printf("rank %" PRIu64 " digest %016" PRIx64 " share %016" PRIx64 " history %s\n", me, digest[steps * rounds], share,
           is_right ? "right" : "WRONG");
    return 0;
}
