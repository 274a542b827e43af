/* A thread is in a blocking call when another closes its descriptor, and gives the number to another socket. Ignored
 * signals come all the time. The call must end on its own file, which must then close. Usage: closes [quiet] */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
#define MUST(c) ((c) ? (void)0 : (printf("WRONG call %d, kind %d, way %d, line %d: %s (%m)\n", call, kind, way, __LINE__, #c), exit(1)))
enum { BYTES = 1 << 20 };
enum { WRITE, WRITEV, SEND, SENDMSG, SPLICE, READ, RECV_ALL, HANDLED, CALLS };
enum { UNIX, TCP, KINDS };
enum { CLOSE, DUP2, RANGE, LOOP, WAYS };
static int call, kind, way, ends[2], through[2];
static char data[BYTES], copy[BYTES];
static _Atomic int caller_id, handled;
static long result;
static int error;
static void note(int number) { handled = number; }
static void connect_ends(int pair[2]) {
    struct sockaddr_in at = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    if (kind == UNIX) return MUST(!socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    MUST(!bind(listener, (void *)&at, sizeof at) && !listen(listener, 1) && !getsockname(listener, (void *)&at, &(socklen_t){sizeof at}));
    MUST(!setsockopt(pair[0] = socket(AF_INET, SOCK_STREAM, 0), SOL_SOCKET, SO_SNDBUF, &(int){65536}, 4));
    MUST(!connect(pair[0], (void *)&at, sizeof at) && (pair[1] = accept(listener, 0, 0)) >= 0 && !close(listener));
}
static void *make_call(void *unused) {
    struct iovec vector[] = {{data, BYTES / 2}, {data + BYTES / 2, BYTES / 2}};
    caller_id = gettid();
    switch (call) {
    case WRITE: result = write(ends[0], data, BYTES); break;
    case WRITEV: result = writev(ends[0], vector, 2); break;
    case SEND: result = send(ends[0], data, BYTES, 0); break;
    case SENDMSG: result = sendmsg(ends[0], &(struct msghdr){.msg_iov = vector, .msg_iovlen = 2}, 0); break;
    case SPLICE: result = splice(through[0], 0, ends[0], 0, BYTES, 0); break;
    case RECV_ALL: result = recv(ends[0], copy, BYTES, MSG_WAITALL); break;
    default: result = read(ends[0], copy, 100);
    }
    return error = errno, unused;
}
/* Whether the caller sleeps in its call, and not in a page fault before it. */
static int is_blocked(void) {
    char path[64], text[2][256] = {0};
    for (int i = 0; i < 2; i++) {
        sprintf(path, "/proc/self/task/%d/%s", caller_id, i ? "stat" : "syscall");
        int fd = open(path, O_RDONLY);
        (void)!read(fd, text[i], 255), close(fd);
    }
    int number = text[0][0] == 'r' ? -1 : atoi(text[0]);
    return number >= 0 && number != SYS_futex && strstr(text[1], ") S");
}
static int open_files(void) {
    DIR *folder = opendir("/proc/self/fd");
    int count = 0;
    while (readdir(folder)) count++;
    return closedir(folder), count;
}
static void play(int is_quiet) {
    pthread_t caller;
    int next[2], before = open_files();
    caller_id = handled = 0;
    connect_ends(next), connect_ends(ends), memset(copy, 0, BYTES);
    MUST(!pipe(through) && fcntl(through[0], F_SETPIPE_SZ, BYTES) > 0 && write(through[1], data, BYTES) == BYTES);
    MUST(!pthread_create(&caller, 0, make_call, 0));
    while (!caller_id || !is_blocked()) usleep(200);
    if (way == CLOSE || way == LOOP) MUST(!close(ends[0]));
    if (way == RANGE) MUST(dup2(ends[0], 99) == 99 && !close(99) && !syscall(SYS_close_range, ends[0], ends[0], 0));
    for (int fd = 500; way == LOOP && fd < 520; fd++) MUST(close(fd) == -1 && errno == EBADF);
    MUST(dup2(next[0], ends[0]) == ends[0] && write(next[1], "other", 5) == 5);
    for (int i = 0; i < 3 && !is_quiet; i++) pthread_kill(caller, SIGCHLD), usleep(1000);
    if (call == HANDLED) while (!handled) pthread_kill(caller, SIGUSR1), usleep(20000);
    else if (call < READ) MUST(recv(ends[1], copy, BYTES, MSG_WAITALL) == BYTES);
    else MUST(write(ends[1], data, call == READ ? 100 : BYTES) > 0);
    MUST(!pthread_join(caller, 0));
    if (call == HANDLED) MUST(result == -1 && error == EINTR);
    else MUST(result == (call == READ ? 100 : BYTES) && !memcmp(copy, data, result));
    MUST(read(ends[1], copy, 1) == 0 && recv(next[1], copy, 1, MSG_DONTWAIT) == -1 && read(next[0], copy, 9) == 5);
    for (int i = 0; i < 2; i++) MUST(!close(ends[i]) && !close(next[i]) && !close(through[i]));
    MUST(open_files() == before);
}
int main(int count, char **given __attribute__((unused))) {
    for (int i = 0; i < BYTES; i++) data[i] = i % 251;
    signal(SIGPIPE, SIG_IGN), sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note}, 0);
    for (call = 0; call < CALLS; call++)
        for (kind = 0; kind < KINDS; kind++)
            for (way = 0; way < WAYS; way++) play(count > 1);
    puts("RIGHT");
}
