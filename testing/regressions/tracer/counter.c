/* Workers open and close a file. Their parent prints its id, and then one character for each SIGUSR1 that it gets.
 * Usage: counter WORKERS */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

static void note(int number) {
    if (number != SIGUSR1 || write(1, "x", 1) != 1) _exit(2);
}

int main(int count, char **arguments) {
    int gate[2];
    if (count != 2 || pipe(gate)) return 2;
    signal(SIGUSR1, note);
    /* Without this, a small process would not stop at `close`. */
    if (socket(AF_INET, SOCK_STREAM, 0) < 0) return 2;
    for (int worker = 0; worker < atoi(arguments[1]); worker++) {
        if (fork() != 0) continue;
        char byte;
        close(gate[1]);
        if (read(gate[0], &byte, 1) != 0) return 2;
        for (;;) close(open("/dev/null", O_RDONLY));
    }
    close(gate[1]);
    printf("%d\n", getpid());
    fflush(stdout);
    for (;;) pause();
}
