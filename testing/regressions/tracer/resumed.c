/* A thread is blocked in a read of a pipe, and gets an ignored signal. A moment later a ring closes its descriptor, and a second
 * pipe takes the number. The read may go on or fail with EBADF, but must not reach the second pipe.
 * Usage: resumed SECONDS [quiet]. It tries delays of up to a millisecond, and exits with 1 at the first read that goes wrong. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#define MUST(c) ((c) ? (void)0 : (printf("SETUP line %d: %s (%m)\n", __LINE__, #c), exit(2)))
static int fd;
static _Atomic int caller;
static char got;
static long microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}
static void *call(void *unused) {
    caller = gettid();
    if (read(fd, &got, 1) != 1) got = 0;
    return unused;
}
/* Waits until the caller is asleep in its read. */
static void await_read(void) {
    char path[64], text[64] = "";
    while (!caller) usleep(100);
    sprintf(path, "/proc/self/task/%d/syscall", caller);
    int it = open(path, O_RDONLY);
    while (strncmp(text, "0 ", 2)) MUST(pread(it, text, sizeof text - 1, 0) > 0 && !usleep(100));
    close(it);
}
int main(int count, char **given) {
    struct io_uring_params parameters = {0};
    int ring = syscall(SYS_io_uring_setup, 1, &parameters), first[2], second[2];
    MUST(ring >= 0 && !pipe(second) && write(second[1], "b", 1) == 1);
    char *queue = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *entry = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    MUST(queue != MAP_FAILED && entry != MAP_FAILED);
    long end = microseconds() + atoi(given[1]) * 1000000L, rounds = 0;
    while (got != 'b' && microseconds() < end) {
        pthread_t thread;
        MUST(!pipe(first) && (fd = dup(first[0])) >= 0);
        *entry = (struct io_uring_sqe){.opcode = IORING_OP_CLOSE, .fd = fd};
        *(_Atomic unsigned *)(queue + parameters.sq_off.tail) = ++rounds;
        caller = 0;
        MUST(!pthread_create(&thread, 0, call, 0)), await_read();
        if (count == 2) pthread_kill(thread, SIGURG);
        for (long due = microseconds() + rounds * 37 % 1000; microseconds() < due;) {}
        MUST(syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0) == 1 && fcntl(second[0], F_DUPFD, fd) == fd);
        *(_Atomic unsigned *)(queue + parameters.cq_off.head) = rounds;
        MUST(write(first[1], "a", 1) == 1 && !pthread_join(thread, 0));
        close(fd), close(first[0]), close(first[1]);
    }
    printf("after %ld rounds, a read has %sreached the second pipe\n", rounds, got == 'b' ? "" : "never ");
    return got == 'b';
}
