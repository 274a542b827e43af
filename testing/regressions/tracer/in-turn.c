/* A server with one thread: it accepts a client, sends it one reply with a blocking `send`, and closes the connection.
 * Each client is slow. It sends the server SIGWINCH, which is ignored by default, when the reply begins. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

enum { CLIENTS = 30, BUFFER = 2 << 20, BYTES = 5 << 20 };

static char data[BYTES];

int main(int count, char **arguments) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    socklen_t length = sizeof address;
    int listener = socket(AF_UNIX, SOCK_STREAM, 0), cut = 0;
    if (count != 2 || bind(listener, (void *)&address, sizeof address.sun_family) || listen(listener, CLIENTS)) return 2;
    if (getsockname(listener, (void *)&address, &length)) return 2;
    memset(data, 1, BYTES);
    if (!fork()) {
        int links[CLIENTS];
        for (int i = 0; i < CLIENTS; i++) {
            if (connect(links[i] = socket(AF_UNIX, SOCK_STREAM, 0), (void *)&address, length)) _exit(2);
        }
        for (int i = 0; i < CLIENTS; i++) {
            while (recv(links[i], data, 1, MSG_DONTWAIT) < 0) {}
            if (i % 2 && !strcmp(arguments[1], "trigger")) kill(getppid(), SIGWINCH);
            usleep(150000);
            /* Leave the reply's end unread, so as to be watching when the next reply begins. */
            for (long left = 2 * BUFFER - BUFFER / 4, got = 1; left > 0 && got > 0; left -= got) got = read(links[i], data, left);
        }
        sleep(1), _exit(0);
    }
    usleep(500000);
    for (int i = 0; i < CLIENTS; i++) {
        int link = accept(listener, NULL, NULL);
        if (setsockopt(link, SOL_SOCKET, SO_SNDBUFFORCE, &(int){BUFFER}, sizeof(int))) return 2;
        long sent = send(link, data, BYTES, MSG_NOSIGNAL);
        if (sent != BYTES) cut++, printf("WRONG: client %d got %ld of %d bytes\n", i, sent, BYTES);
        close(link);
    }
    wait(NULL);
    return cut > 0;
}
