/* One thread waits in `epoll_wait`, and others make traced calls, while the process gets ignored signals. It prints how
 * many of those the wait saw. With an argument there are no other threads. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <unistd.h>
static void *work(void *unused) {
    for (;;) mprotect(0, 0, PROT_READ);
    return unused;
}
int main(int count, char **given __attribute__((unused))) {
    struct epoll_event event = {.events = EPOLLIN};
    pthread_t thread;
    int seen = 0, ends[2], poller = epoll_create1(0), parent = getpid();
    if (pipe(ends) || epoll_ctl(poller, EPOLL_CTL_ADD, ends[0], &event)) return 2;
    if (!fork()) {
        for (int i = 0; i < 1000; i++) usleep(1000), kill(parent, SIGURG), usleep(1000), (void)!write(ends[1], "", 1);
        _exit(0);
    }
    close(ends[1]);
    for (int i = 0; count == 1 && i < 2; i++) pthread_create(&thread, 0, work, 0);
    for (char byte;;) {
        if (epoll_wait(poller, &event, 1, -1) < 0) seen++;
        else if (!read(ends[0], &byte, 1)) break;
    }
    printf("%d of 1000\n", seen);
}
