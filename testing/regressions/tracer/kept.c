/* A thread is blocked in a call whose descriptor is replaced, and then gets an ignored signal.
 * Usage: kept sendfile|splice|lock|sharer|flags [quiet]. Exits with 1 if the call went wrong. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#define MUST(c) ((c) ? (void)0 : (printf("SETUP line %d: %s (%m)\n", __LINE__, #c), exit(2)))
enum { BYTES = 1 << 20 };
static char *scene, bytes[BYTES], got;
static int fd, ends[2], error;
static _Atomic int caller, has_returned;
static long result;
static int is(char *name) { return !strcmp(scene, name); }
static int file(char *name, int letter) {
    int it = open(name, O_RDWR | O_CREAT | O_TRUNC, 0600);
    MUST(pwrite(it, memset(bytes, letter, BYTES), BYTES, 0) == BYTES);
    return it;
}
static void *call(void *unused) {
    caller = gettid();
    if (is("sendfile")) result = sendfile(ends[1], fd, 0, BYTES), shutdown(ends[1], SHUT_WR);
    else if (is("splice") || is("lock")) result = splice(ends[0], 0, fd, 0, 1, 0);
    else result = read(fd, &got, 1);
    error = errno, has_returned = 1;
    return unused;
}
/* Waits until the caller sleeps with no signal pending, or has returned. */
static void await_sleep(void) {
    char path[64], text[4096] = "";
    while (!caller) usleep(100);
    sprintf(path, "/proc/self/task/%d/status", caller);
    int it = open(path, O_RDONLY);
    while (!has_returned && !(strstr(text, "(sleeping)") && strstr(text, "SigPnd:\t0000000000000000")))
        if (pread(it, text, sizeof text - 1, 0) < 0) return;
}
int main(int count, char **given) {
    struct flock whole = {.l_type = F_WRLCK};
    pthread_t thread;
    scene = given[1];
    int second = file("second", 'b'), first = file("first", 'a'), again = open("first", O_RDWR), is_wrong = 0;
    int reads = is("sharer") || is("flags");
    MUST(!(is("sendfile") ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends)));
    fd = reads ? dup(ends[0]) : first;
    MUST(!pthread_create(&thread, 0, call, 0)), await_sleep();
    if (is("flags")) MUST(!fcntl(fd, F_SETFL, O_NONBLOCK));
    if (is("sharer")) {
        int child = syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0);
        if (!child) _exit(dup2(second, fd) != fd);
        MUST(waitpid(child, 0, 0) == child);
    } else {
        MUST(dup2(second, fd) == fd);
    }
    if (is("lock")) MUST(!fcntl(again, F_SETLK, &whole));
    if (count == 2) pthread_kill(thread, SIGURG);
    await_sleep();
    if (is("sendfile"))
        for (long have; (have = read(ends[0], bytes, BYTES)) > 0;) is_wrong |= !!memchr(bytes, 'b', have);
    else MUST(write(ends[1], "x", 1) == 1);
    MUST(!pthread_join(thread, 0));
    if (reads) is_wrong |= result < 0 ? error != EBADF : got != 'x';
    else if (is("sendfile")) is_wrong |= result != BYTES;
    else is_wrong |= result != 1 || pread(again, &got, 1, 0) != 1 || got != 'x';
    if (is("lock")) is_wrong |= fcntl(again, F_OFD_GETLK, &whole) || whole.l_type == F_UNLCK;
    printf("the call gave %ld (%s), and the byte is %c\n", result, result < 0 ? strerror(error) : "no error", got ? got : '-');
    return is_wrong;
}
