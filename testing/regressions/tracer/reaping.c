/* Keeps four children at work for 8 s, and waits for them. Each fills some memory and exits.
 * With "trigger" this process is a subreaper, as `tini -s` is. It prints the longest time between two ends. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { BYTES = 6 << 20 };

static char *volatile memory;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int count, char **arguments) {
    if (count != 2 || prctl(PR_SET_CHILD_SUBREAPER, !strcmp(arguments[1], "trigger"))) return 2;
    double last = now(), end = last + 8, gap = 0;
    int live = 0, ended = 0;
    do {
        for (; live < 4 && now() < end; live++) {
            if (!fork()) memset(memory = malloc(BYTES), 1, BYTES), _exit(0);
        }
        if (wait(NULL) < 0) return 2;
        if (now() - last > gap) gap = now() - last;
        last = now(), ended++;
    } while (--live);
    printf("%.2f s at most between two of %d ends\n", gap, ended);
}
