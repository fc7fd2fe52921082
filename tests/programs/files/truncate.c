/* Files that are read and then rewritten from the start, or cut short and grown again. */
#include "habit.h"

static void step(int number) {
    long count = 0;
    FILE *file = fopen(text("counter.%d", rank), "r");
    if (file) MUST(fscanf(file, "%ld", &count) == 1), fclose(file);
    MUST(count == number);
    MUST(file = fopen(text("counter.%d", rank), "w"));
    pace();
    fprintf(file, "%ld%*s\n", count + 1, 5000 + number % 7 * 9000, "padded");
    fclose(file);

    const char *name = text("tide.%d", rank);
    int fd = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
    witness_file(name);
    put(fd, text("%0100d", number));
    if (number % 5 == 4) MUST(ftruncate(fd, 150) == 0);
    if (number % 7 == 6) MUST(truncate(name, 900) == 0);
    close(fd);
}
