/* Closes a locked file while another thread's sendfile uses it, and opens it again with a POSIX lock. Once the sendfile has
 * ended, nothing holds the first open file, so its flock must be free. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { BYTES = 1 << 20 };
static int file, ends[2];

static void *send_it(void *unused __attribute__((unused))) { return (void *)sendfile(ends[0], file, &(off_t){0}, BYTES); }

int main(void) {
    static char data[BYTES];
    char *volatile large = malloc(32 << 20);
    memset(large, 1, 32 << 20);
    pthread_t sender;
    file = open("sent", O_CREAT | O_RDWR, 0600);
    if (ftruncate(file, BYTES) || flock(file, LOCK_EX) || socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 2;
    pthread_create(&sender, 0, send_it, 0);
    if (recv(ends[1], data, 1, MSG_PEEK) != 1) return 2;
    close(file);
    int again = open("sent", O_RDWR);
    if (lockf(again, F_LOCK, 0) || recv(ends[1], data, BYTES, MSG_WAITALL) != BYTES) return 2;
    pthread_join(sender, 0);
    puts(flock(again, LOCK_EX | LOCK_NB) ? "the closed file is still open, and holds its flock" : "right");
}
