/* Logs: one held open through stdio, one opened for each line, and one that all ranks append to in turn. */
#include "habit.h"

static void step(int number) {
    static FILE *held;
    if (!held) MUST(held = fopen(text("held.%d", rank), "w"));
    fprintf(held, "%*d\n", 700 + number % 13, number);

    FILE *brief = fopen(text("brief.%d", rank), "a");
    fprintf(brief, "%d\n", number);
    fclose(brief);
    witness_file(text("brief.%d", rank));
    pace();

    static int common;
    if (!common) MUST((common = open("common", O_WRONLY | O_CREAT | O_APPEND, 0644)) > 0);
    for (int turn = 0; turn < ranks; turn++) {
        if (turn == rank) put(common, text("%d from %d\n", number, rank));
        MPI_Barrier(MPI_COMM_WORLD);
    }
    witness_file("common");
}
