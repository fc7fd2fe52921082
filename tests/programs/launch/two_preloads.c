/* Starts a program with an LD_PRELOAD added to the end of the environment. The loader goes by the last one. */
#include <unistd.h>

extern char **environ;

int main(int argc, char **argv) {
    static char *environment[1000];
    int count = 0;
    while (environ[count]) environment[count] = environ[count], count++;
    environment[count] = "LD_PRELOAD=libresolv.so.2";
    return execve(argv[1], argv + 1, environment);
}
