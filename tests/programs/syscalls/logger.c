/* A library whose constructor adds a line to a log, and keeps the log open for its destructor.
 * build with: -shared -fPIC */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>

static FILE *log_file;

__attribute__((constructor)) static void begin(int count, char **arguments) {
    char path[64];
    const char *rank = getenv("LOGGER_RANK");
    if (!rank) return;
    snprintf(path, sizeof path, "log.%s", rank);
    log_file = fopen(path, "a");
    fprintf(log_file, "%s begins with %d arguments, the last being %s\n", program_invocation_short_name, count, arguments[count - 1]);
    fflush(log_file);
}

__attribute__((destructor)) static void end(void) {
    if (log_file) fputs("it ends\n", log_file), fclose(log_file);
}
