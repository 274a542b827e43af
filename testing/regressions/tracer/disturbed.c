/* Threads make calls over and over, while the main thread forks children and waits for them, closes pipes or sends an ignored signal.
 * Usage: disturbed zerocopy|control|terminal|semaphore|rotation TIMES children|brief|closes|signals. Exits with 1 if a call went wrong. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <termios.h>
#include <unistd.h>

#define MUST(x) ((x) ? 0 : (perror(#x), _exit(2), 0))
enum { BYTES = 1 << 20, RECORD = 30000 };
static char sent[BYTES], got[BYTES], *scene;
static int ends[2];
static _Atomic int calls, wrong;

static void *drain(void *unused) {
    while (read(ends[0], got, BYTES) > 0) {}
    return unused;
}
static void *send_all(void *unused) {
    union { struct cmsghdr header; char room[CMSG_SPACE(4)]; } control = {{CMSG_LEN(4), SOL_SOCKET, SO_TIMESTAMPING}};
    struct msghdr message = {.msg_iov = &(struct iovec){sent, BYTES}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    for (;; calls++) {
        ssize_t count = strcmp(scene, "control") ? send(ends[1], sent, BYTES, MSG_ZEROCOPY) : sendmsg(ends[1], &message, 0);
        MUST(count > 0), wrong += count != BYTES;
        while (recvmsg(ends[1], &(struct msghdr){0}, MSG_ERRQUEUE | MSG_DONTWAIT) >= 0) {}
    }
    return unused;
}
static void connect_ends(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    MUST(!bind(listener, &address, sizeof address) && !listen(listener, 1) && !getsockname(listener, &address, &(socklen_t){sizeof address}));
    MUST(!connect(ends[1] = socket(AF_INET, SOCK_STREAM, 0), &address, sizeof address) && (ends[0] = accept(listener, 0, 0)) >= 0);
    MUST(!setsockopt(ends[1], SOL_SOCKET, SO_ZEROCOPY, &(int){1}, sizeof(int)));
}

/* A terminal takes one write at a time, so each record arrives in one piece. */
static void *print(void *letter) {
    char record[RECORD];
    memset(record, *(char *)letter, RECORD);
    for (;;) MUST(write(ends[1], record, RECORD) == RECORD);
}
static void *read_records(void *unused) {
    for (;; calls++) {
        for (int have = 0, count; have < RECORD; have += count, usleep(200)) MUST((count = read(ends[0], got + have, RECORD - have)) > 0);
        wrong += memcmp(got, got + 1, RECORD - 1) != 0;
    }
    return unused;
}
static void open_terminal(void) {
    struct termios raw;
    MUST((ends[0] = posix_openpt(O_RDWR | O_NOCTTY)) >= 0 && !unlockpt(ends[0]) && (ends[1] = open(ptsname(ends[0]), O_RDWR | O_NOCTTY)) >= 0);
    MUST(!tcgetattr(ends[1], &raw)), cfmakeraw(&raw), MUST(!tcsetattr(ends[1], TCSANOW, &raw));
}

/* A thread that waits for zero is woken, however briefly the semaphore has that value. */
static int semaphore;
static _Atomic int wakings;
static int change(short by) { return semop(semaphore, &(struct sembuf){0, by, 0}, 1); }
static void *await_zero(void *unused) {
    while (!change(0)) wakings++;
    return unused;
}
static void *pulse(void *unused) {
    for (;; calls++) {
        while (semctl(semaphore, 0, GETZCNT) < 1) usleep(100);
        int before = wakings;
        usleep(2000), change(-1), change(1);
        while (wakings == before && semctl(semaphore, 0, GETZCNT) < 1) usleep(100);
        /* It counts a waking before it waits again. */
        int is_waiting = semctl(semaphore, 0, GETZCNT) == 1;
        wrong += is_waiting && wakings == before;
    }
    return unused;
}

/* A blocked splice keeps its file, although a new log takes the descriptor's number. */
static int log_file;
static int new_log(void) { return open(".", O_TMPFILE | O_WRONLY, 0600); }
static void *pump(void *unused) {
    wrong += splice(ends[0], 0, log_file, 0, 100, 0) != 1;
    calls++;
    return unused;
}

static pthread_t threads[3];
static int started;
static void start(void *(*work)(void *), void *argument) { MUST(!pthread_create(&threads[started++], 0, work, argument)); }

int main(int count __attribute__((unused)), char **given) {
    int times = atoi(given[2]);
    if (!strcmp(scene = given[1], "terminal")) open_terminal(), start(print, "a"), start(print, "b"), start(read_records, 0);
    else if (!strcmp(scene, "semaphore")) MUST((semaphore = semget(IPC_PRIVATE, 1, 0600)) >= 0 && !change(1)), start(await_zero, 0), start(pulse, 0);
    else if (!strcmp(scene, "rotation")) MUST(!pipe(ends) && (log_file = new_log()) >= 0), start(pump, 0);
    else connect_ends(), start(send_all, 0), start(drain, 0);
    usleep(500000);
    if (!strcmp(scene, "rotation")) MUST(dup2(new_log(), log_file) == log_file);
    for (int i = 0; i < times; i++) {
        if (!strcmp(given[3], "closes")) {
            int unused[2];
            MUST(!pipe(unused) && !close(unused[0]) && !close(unused[1])), usleep(2000);
            continue;
        }
        if (!strcmp(given[3], "signals")) {
            MUST(!pthread_kill(threads[0], SIGURG)), usleep(2000);
            continue;
        }
        pid_t child = fork();
        if (!child) _exit(strcmp(given[3], "brief") ? usleep(2000) : 0);
        MUST(waitpid(child, 0, 0) == child);
    }
    if (!strcmp(scene, "rotation")) for (MUST(write(ends[1], "", 1) == 1); !calls;) usleep(1000);
    int failures = wrong;
    if (!strcmp(scene, "semaphore")) semctl(semaphore, 0, IPC_RMID);
    printf("%d of %d went wrong\n", failures, calls), fflush(stdout);
    _exit(failures > 0);
}
