/* Counts signal 40 until it gets signal 41, while its workers open and close a file. Usage: tally WORKERS */
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BEFORE, WORKING, AFTER };

static atomic_int *stage, received;

static void note(int signal) {
    if (signal == 40) received++;
    if (signal == 41) *stage = AFTER;
}

int main(int count, char **arguments) {
    stage = mmap(NULL, sizeof *stage, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (count < 2 || stage == MAP_FAILED) return 2;
    /* Without this, a small process would not stop at `close`. */
    if (socket(AF_INET, SOCK_STREAM, 0) < 0) return 2;
    for (int workers = atoi(arguments[1]); workers > 0; workers--) {
        if (fork()) continue;
        setpriority(PRIO_PROCESS, 0, 10);
        while (*stage == BEFORE) usleep(100000);
        while (*stage == WORKING) close(open("/dev/null", O_RDONLY));
        return 0;
    }
    signal(40, note);
    signal(41, note);
    *stage = WORKING;
    printf("%d\n", getpid());
    fflush(stdout);
    while (*stage != AFTER) sleep(1);
    while (wait(NULL) > 0) {}
    printf("%d\n", received);
}
