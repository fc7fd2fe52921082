/* Names descriptor numbers that it knows to be free, as bash does, while cutline's thread opens and closes its own. */
#include "cues.h"

#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int number = dup(1), surprises = close(number);
    do {
        for (int round = 0; round < 1000; round++) {
            surprises += fcntl(number, F_GETFD) != -1;
            surprises += close(number) != -1;
            surprises += dup2(1, number) != number || close(number) != 0;
        }
    } while (!cued("hurry") && !surprises);
    printf("%d surprises\n", surprises);
}
