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

enum { PER_ROUND = 30 };

int main(int argc, char **argv) {
    if (argc < 7) return 2;
    const uint64_t all = atol(argv[1]), me = atol(argv[2]), words = atol(argv[3]) / 8, rounds = atol(argv[4]) / PER_ROUND;
    const uint64_t history_bytes = atol(argv[5]), steps = atol(argv[6]);
    uint64_t *state = malloc(words * 8), *received = calloc(all, 8), digest = 0;
    char *written = malloc(history_bytes);
    FILE *history = argc > 7 ? fopen(argv[7], "r") : NULL;
    int is_right = history != NULL;
    for (uint64_t i = 0; i < words; i++) state[i] = scramble(me << 40 | i);
    for (uint64_t step = 1; step <= steps; step++) {
        for (uint64_t round = 0; round < rounds; round++) {
            for (uint64_t i = words * round / rounds, end = words * (round + 1) / rounds; i < end; i++)
                state[i] = (state[i] << 7 | state[i] >> 57) + digest;
            uint64_t arrived = 0;
            for (uint64_t i = 0; i < PER_ROUND; i++) {
                uint64_t dice = scramble((step * rounds + round) * PER_ROUND + i), distance = (1 << __builtin_ctzll(dice | 32)) % all;
                if (!distance) distance = 1;
                uint64_t from = (dice >> 63 ? me + all - distance : me + distance) % all;
                arrived = scramble(arrived + received[from]++) + from;
            }
            digest = scramble(digest + arrived);
        }
        is_right = is_right && fread(written, 1, history_bytes, history) == history_bytes && !memcmp(written, state, history_bytes);
    }
    uint64_t share = digest;
    for (uint64_t i = 0; i < words; i++) share += scramble(state[i] + i);
    printf("rank %" PRIu64 " digest %016" PRIx64 " share %016" PRIx64 " history %s\n", me, digest, share,
           is_right && fgetc(history) == EOF ? "right" : "WRONG");
    return 0;
}
