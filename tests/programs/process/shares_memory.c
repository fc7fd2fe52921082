/* Attaches memory that any other process could change, which no image can hold. */
#include "habit.h"
#include <sys/shm.h>

int main(void) {
    int segment = shmget(IPC_PRIVATE, 4096, 0600);
    CHECK(shmat(segment, NULL, 0) != (void *)-1 && shmctl(segment, IPC_RMID, NULL) == 0);
    await_cue("end");
}
