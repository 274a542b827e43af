// Locks a record through an open file, closes that, and at once locks another record through a new one. The first record
// must then become free. Each of four processes has two records of its own. With a second argument it unlocks before it closes.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static short call(int file, int command, short type, int record) {
    struct flock lock = {.l_type = type, .l_start = 10 * record, .l_len = 1};
    if (fcntl(file, command, &lock)) {
        perror("fcntl");
        exit(2);
    }
    return lock.l_type;
}

static int work(const char *path, int record, int unlocks) {
    int observer = open(path, O_RDWR), file = open(path, O_RDWR);
    call(file, F_OFD_SETLKW, F_WRLCK, record);
    time_t end = time(NULL) + 30;
    for (int round = 0; time(NULL) < end; round++, record ^= 1) {
        if (unlocks) call(file, F_OFD_SETLK, F_UNLCK, record);
        close(file);
        file = open(path, O_RDWR);
        call(file, F_OFD_SETLKW, F_WRLCK, record ^ 1);
        for (int waits = 0; call(observer, F_OFD_GETLK, F_WRLCK, record) != F_UNLCK; waits++) {
            if (waits == 300) {
                printf("in round %d, a record is still locked 3 s after its file was closed\n", round);
                return 1;
            }
            usleep(10000);
        }
    }
    return 0;
}

int main(int count, char **words) {
    for (int nth = 0; nth < 4; nth++)
        if (!fork()) return work(words[1], 2 * nth, count > 2);
    int status, worst = 0;
    while (wait(&status) > 0) worst |= WEXITSTATUS(status);
    return worst;
}
