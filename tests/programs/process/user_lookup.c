/* Stays connected to the socket that its argument names, as the C library's client of sssd does after a lookup. */
#include "habit.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

int main(int count, char **words) {
    struct sockaddr_un daemon = {AF_UNIX};
    struct pollfd connection = {socket(AF_UNIX, SOCK_STREAM, 0), POLLIN | POLLOUT};
    strcpy(daemon.sun_path, words[1]);
    CHECK(connect(connection.fd, (struct sockaddr *)&daemon, sizeof daemon) == 0);
    puts("connected");
    await_cue("end");
    CHECK(poll(&connection, 1, 0) == 1 && connection.revents & POLLHUP);
    return passed();
}
