/* Rank 1 takes something that no snapshot could restore. FOREIGN says what. */
#include "habit.h"

#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>

static void step(int number) {
    const char *what = number == 0 ? getenv("FOREIGN") : "";
    struct sockaddr_in loopback = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    if (!strcmp(what, "memory")) {
        int fd = open("memory", O_RDWR | O_CREAT, 0644);
        MUST(ftruncate(fd, 4096) == 0 && mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, fd, 0) != MAP_FAILED);
    } else if (rank == 1 && !strcmp(what, "server")) {
        int fd = socket(AF_INET, SOCK_STREAM, 0);
        MUST(bind(fd, (struct sockaddr *)&loopback, sizeof loopback) == 0 && listen(fd, 1) == 0);
    } else if (rank == 1 && !strcmp(what, "datagrams")) {
        MUST(bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *)&loopback, sizeof loopback) == 0);
    } else if (rank == 1 && !strcmp(what, "device")) {
        MUST(open("/dev/ptmx", O_RDWR | O_NOCTTY) >= 0);
    } else if (rank == 1 && !strcmp(what, "static")) {
        MUST(system("/sbin/ldconfig --version && cp /sbin/ldconfig static && ./static --version") == 0);
    } else if (rank == 1 && !strcmp(what, "number")) {
        dup2(1, 1000);
    } else if (rank == 1 && !strcmp(what, "fifo")) {
        MUST(mkfifo("fifo", 0644) == 0 && open("fifo", O_RDWR) >= 0);
    } else if (rank == 1 && !strcmp(getenv("FOREIGN"), "raw")) {
        static long fd;
        if (!fd) fd = open("raw", O_WRONLY | O_CREAT | O_APPEND, 0644), usleep(20000);
        long call = SYS_write;
        __asm__ volatile("syscall" : "+a"(call) : "D"(fd), "S"("unseen"), "d"(6) : "rcx", "r11");
    }
    pace();
}
