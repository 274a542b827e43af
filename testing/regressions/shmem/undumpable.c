/* One thread blocks in `read` on a pipe. The process then forbids inspection, and a child of that thread ends. */
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

static int tube[2], is_trigger;

static void *later(void *unused) {
    sleep(1);
    if (is_trigger) prctl(PR_SET_DUMPABLE, 0);
    sleep(2);
    return write(tube[1], "x", 1) == 1 ? unused : NULL;
}

int main(int count, char **arguments) {
    pthread_t other;
    char byte;
    if (count != 2 || pipe(tube)) return 2;
    is_trigger = !strcmp(arguments[1], "trigger");
    if (!fork()) sleep(2), _exit(0);
    if (pthread_create(&other, NULL, later, NULL)) return 2;
    if (read(tube[0], &byte, 1) != 1) return printf("WRONG: read: %s\n", strerror(errno)), 1;
    puts("right");
}
