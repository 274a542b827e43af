/* Workers open and close a file until their parent tells them to stop, which it does after 20 such rounds of its own.
 * Usage: crowd WORKERS [idle] */
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BEFORE, WORKING, AFTER };

int main(int count, char **arguments) {
    atomic_int *stage = mmap(NULL, sizeof *stage, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (count < 2 || stage == MAP_FAILED) return 2;
    /* Without this, a small process would not stop at `close`. */
    if (socket(AF_INET, SOCK_STREAM, 0) < 0) return 2;
    for (int workers = atoi(arguments[1]); workers > 0; workers--) {
        if (fork()) continue;
        while (*stage != AFTER) {
            if (*stage == WORKING && count == 2) {
                close(open("/dev/null", O_RDONLY));
            } else {
                usleep(10000);
            }
        }
        return 0;
    }
    *stage = WORKING;
    usleep(300000);
    for (int round = 0; round < 20; round++) close(open("/dev/null", O_RDONLY));
    *stage = AFTER;
    while (wait(NULL) > 0) {}
}
