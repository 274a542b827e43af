/* Counts the copies of one SIGTERM. Usage: group handler|thread|signalfd */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/signalfd.h>
#include <unistd.h>
static volatile sig_atomic_t copies;
static sigset_t term;
static void count(int number __attribute__((unused))) { copies++; }
static void *handle(void *unused __attribute__((unused))) { for (pthread_sigmask(SIG_UNBLOCK, &term, 0);;) pause(); return 0; }
static void *take(void *unused) {
    struct signalfd_siginfo it;
    for (int fd = signalfd(-1, &term, 0); read(fd, &it, sizeof it) > 0;) copies++;
    return unused;
}
int main(int number __attribute__((unused)), char **given) {
    pthread_t thread;
    sigaddset(&term, SIGTERM), signal(SIGTERM, count);
    if (strcmp(given[1], "handler")) sigprocmask(SIG_BLOCK, &term, 0), pthread_create(&thread, 0, strcmp(given[1], "thread") ? take : handle, 0);
    for (char ask; puts("ready"), fflush(stdout), read(0, &ask, 1) == 1; copies = 0) printf("%d\n", copies);
}
