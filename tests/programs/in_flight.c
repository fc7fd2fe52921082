/* Until the cue "hurry", rank 0 sends numbered messages faster than rank 1 takes them, so some are on their
 * way at almost any moment. Rank 1 ends the job with code 1 if one is lost or doubled. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { MORE, LAST };
enum { WORDS = 128, BURST = 2000, MESSAGES_PER_NAP = 100 };
static long message[WORDS];

/* Only the last of a burst waits for the receiver, which keeps the backlog bounded. */
static void send_stream(void) {
    for (int tag = MORE; tag != LAST; message[0]++) {
        for (int i = 1; i < BURST; i++, message[0]++) MPI_Send(message, WORDS, MPI_LONG, 1, MORE, MPI_COMM_WORLD);
        tag = cued("hurry") ? LAST : MORE;
        MPI_Ssend(message, WORDS, MPI_LONG, 1, tag, MPI_COMM_WORLD);
    }
}

static void check_stream(void) {
    MPI_Status status = {.MPI_TAG = MORE};
    for (long expected = 0; status.MPI_TAG != LAST; expected++) {
        if (expected % MESSAGES_PER_NAP == 0) usleep(1000);
        MPI_Recv(message, WORDS, MPI_LONG, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
        if (message[0] != expected) {
            fprintf(stderr, "expected message %ld, got %ld\n", expected, message[0]);
            MPI_Abort(MPI_COMM_WORLD, 1);
        }
    }
    puts("every message arrived once, in order");
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    (rank == 0 ? send_stream : check_stream)();
    MPI_Finalize();
}
