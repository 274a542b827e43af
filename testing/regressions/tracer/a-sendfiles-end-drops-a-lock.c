/* In each round, a file is closed during another thread's sendfile, and opened again. A third thread takes and checks a POSIX
 * lock on it over and over while that call ends. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <unistd.h>

enum { BYTES = 1 << 19, ROUNDS = 300 };
static int file, again, ends[2], lost;
static atomic_int is_over;

static void *send_it(void *unused __attribute__((unused))) { return (void *)sendfile(ends[0], file, &(off_t){0}, BYTES); }

/* Unlike F_GETLK, this sees the caller's own POSIX locks. */
static int is_locked(void) {
    struct flock found = {.l_type = F_WRLCK};
    if (fcntl(again, F_OFD_GETLK, &found)) exit(2);
    return found.l_type != F_UNLCK;
}

static void *lock_it(void *unused) {
    while (!is_over) {
        if (lockf(again, F_TLOCK, 0)) exit(2);
        for (int look = 0; look < 20; look++) is_locked();
        lost += !is_locked();
        if (lockf(again, F_ULOCK, 0)) exit(2);
        for (int look = 0; look < 20; look++) is_locked();
    }
    return unused;
}

static int descriptors(void) {
    DIR *folder = opendir("/proc/self/fd");
    int count = 0;
    while (readdir(folder)) count++;
    return closedir(folder), count;
}

int main(void) {
    static char data[BYTES];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 2;
    int before = descriptors();
    for (int round = 0; round < ROUNDS; round++) {
        pthread_t sender, locker;
        void *sent;
        file = open("sent", O_CREAT | O_RDWR, 0600), again = open("sent", O_RDWR), is_over = 0;
        if (ftruncate(file, BYTES) || pthread_create(&sender, 0, send_it, 0) || recv(ends[1], data, 1, MSG_PEEK) != 1) return 2;
        close(file);
        if (pthread_create(&locker, 0, lock_it, 0) || recv(ends[1], data, BYTES, MSG_WAITALL) != BYTES) return 2;
        if (pthread_join(sender, &sent) || sent != (void *)BYTES) return 2;
        is_over = 1;
        pthread_join(locker, 0);
        close(again);
    }
    printf("%d locks lost, %d descriptors left\n", lost, descriptors() - before);
}
