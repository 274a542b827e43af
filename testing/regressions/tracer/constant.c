/* Waits with a timeout that is a constant in read-only memory, while a child exits. Usage: constant child|none */
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static const struct timespec TIMEOUT = {2, 0};
int main(int count __attribute__((unused)), char **given) {
    if (!strcmp(given[1], "child") && !fork()) usleep(500000), _exit(0);
    syscall(SYS_ppoll, 0, 0, &TIMEOUT, 0, 8);
    const volatile struct timespec *now = &TIMEOUT;
    printf("the constant is now %ld s and %ld ns\n", now->tv_sec, now->tv_nsec);
    return now->tv_sec != 2 || now->tv_nsec;
}
