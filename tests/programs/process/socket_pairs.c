/* Threads wait in the middle of long sends and receives, and one pair is half shut. */
#include "habit.h"

#include <sys/socket.h>

enum { LONG = 4 << 20 };
static int pairs[5][2];
static char out[LONG], in[2][LONG];

static void *transfer(void *argument) {
    intptr_t way = (intptr_t)argument;
    int fd = pairs[way][0];
    char *bytes = way < 2 ? out : in[way - 2];
    struct iovec halves[] = {{bytes, 3}, {bytes + 3, LONG - 3}};
    struct msghdr message = {.msg_iov = halves, .msg_iovlen = 2};
    if (way == 0) CHECK(send(fd, bytes, LONG, 0) == LONG);
    if (way == 1) CHECK(sendmsg(fd, &message, 0) == LONG);
    if (way == 2) CHECK(recv(fd, bytes, LONG, MSG_WAITALL) == LONG);
    if (way == 3) CHECK(recvmsg(fd, &message, MSG_WAITALL) == LONG);
    return NULL;
}

int main(void) {
    pthread_t threads[4];
    for (int at = 0; at < LONG; at++) out[at] = at % 251;
    for (int way = 0; way < 5; way++) CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pairs[way]) == 0);
    CHECK(write(pairs[2][1], out, 1) == 1 && write(pairs[3][1], out, 1) == 1);
    CHECK(write(pairs[4][0], "last", 4) == 4 && shutdown(pairs[4][0], SHUT_WR) == 0);
    for (intptr_t way = 0; way < 4; way++) threads[way] = start(transfer, (void *)way);
    await_cue("end");

    for (int way = 2; way < 4; way++) {
        CHECK(write(pairs[way][1], out + 1, LONG - 1) == LONG - 1);
        join(threads[way]);
        CHECK(memcmp(in[way - 2], out, LONG) == 0);
    }
    for (int way = 0; way < 2; way++) {
        memset(in[0], 0, LONG);
        CHECK(recv(pairs[way][1], in[0], LONG, MSG_WAITALL) == LONG && memcmp(in[0], out, LONG) == 0);
        join(threads[way]);
    }
    CHECK(recv(pairs[4][1], in[0], 9, MSG_DONTWAIT) == 4 && recv(pairs[4][1], in[0], 9, MSG_DONTWAIT) == 0);
    CHECK(write(pairs[4][1], "back", 4) == 4 && read(pairs[4][0], in[0], 9) == 4);
    return passed();
}
