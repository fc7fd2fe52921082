/* Spends most of its time with a socket or a thread's /proc file open, but never holds one for long. */
#include "habit.h"

#include <fcntl.h>
#include <ifaddrs.h>
#include <pwd.h>
#include <sys/socket.h>

int main(void) {
    THROUGH_THE_FAULTS {
        struct ifaddrs *interfaces;
        CHECK(getifaddrs(&interfaces) == 0);
        freeifaddrs(interfaces), getpwuid(0);
        int status = open("/proc/thread-self/status", O_RDONLY), netlink = socket(AF_NETLINK, SOCK_RAW, 0);
        CHECK(status > 0 && netlink > 0);
        pace(), pace(), pace();
        CHECK(close(status) == 0 && close(netlink) == 0);
        pace();
    }
    return passed();
}
