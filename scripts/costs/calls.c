// Prints microseconds for each kind of call, made in the working directory. Usage: calls INPUTS
// INPUTS is a directory with the files 0 to 1999, of 4 KiB each.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { FILES = 2000 };

// `succeeds` is evaluated `count` times, and may use `i`.
#define TIME(label, count, succeeds)                                        \
    do {                                                                    \
        double start = MPI_Wtime();                                         \
        for (int i = 0; i < (count); i++)                                   \
            if (!(succeeds)) perror(label), exit(1);                        \
        printf("%s=%f\n", label, (MPI_Wtime() - start) * 1e6 / (count));    \
    } while (0)

static char bytes[2 << 20];

// The last two results stay valid.
static const char *name(const char *prefix, int number) {
    static char names[2][4096];
    static int turn;
    snprintf(names[turn ^= 1], sizeof *names, "%s%d", prefix, number);
    return names[turn];
}

static int create(int number) {
    int file = open(name("new", number), O_CREAT | O_WRONLY, 0644);
    return write(file, bytes + number, 4096) == 4096 && !close(file);
}

static int read_input(const char *path, int number) {
    unsigned char found[4096];
    int file = open(path, O_RDONLY);
    return read(file, found, 4096) == 4096 && found[4095] == number % 256 && !close(file);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (size_t i = 0; i < sizeof bytes; i++) bytes[i] = random();
    char inputs[2048], byte;
    snprintf(inputs, sizeof inputs, "%s/", argv[1]);
    int log = open("log", O_CREAT | O_WRONLY | O_APPEND, 0644), text = open("text", O_CREAT | O_WRONLY, 0644);
    int data = open("data", O_CREAT | O_RDWR, 0644), ends[2], found;
    struct stat status;
    if (pipe(ends)) return 1;

    TIME("append 80 B", 50000, write(log, bytes + i, 80) == 80);
    TIME("write 80 B", 50000, write(text, bytes + i, 80) == 80);
    TIME("write 8 KiB", 10000, write(data, bytes + i, 8192) == 8192);
    TIME("write 1 MiB", 200, write(data, bytes + i, 1 << 20) == 1 << 20);
    TIME("rewrite header", 20000, pwrite(data, &i, 4, 4) == 4);
    TIME("create", FILES, create(i));
    TIME("stat", FILES, !stat(name("new", i), &status) && status.st_size == 4096);
    TIME("stat absent", FILES, stat(name("absent", i), &status));
    TIME("rename", FILES, !rename(name("new", i), name("renamed", i)));
    TIME("unlink", FILES / 2, !unlink(name("renamed", 2 * i)));
    TIME("first open", FILES, read_input(name(inputs, i), i));
    TIME("pipe", 50000, write(ends[1], bytes + i, 1) == 1 && read(ends[0], &byte, 1) == 1 && byte == bytes[i]);
    TIME("MPI_Iprobe", 200000, !MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE) && !found);
    return MPI_Finalize();
}
