/* Keeps a variable in a register across a wait, for a debugger to change. Usage: variable epoll|sleep */
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count __attribute__((unused)), char **given) {
    long event[4], time[2] = {6, 0}, poller = syscall(SYS_epoll_create1, 0), is_epoll = given[1][0] == 'e', result = is_epoll ? SYS_epoll_wait : SYS_nanosleep;
    printf("%d\n", getpid()), fflush(stdout);
    register long limit asm("r12") = 1, wait asm("r10") = 6000;
    asm volatile("syscall" : "+a"(result), "+r"(limit) : "D"(is_epoll ? poller : (long)time), "S"(event), "d"(1), "r"(wait) : "rcx", "r11", "memory");
    printf("limit is %ld\n", limit);
}
