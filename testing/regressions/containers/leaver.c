/* Ends with the status 0, and without the exit_group of x86-64. */
#ifdef __i386__
void _start(void) { __asm__ volatile("int $0x80" : : "a"(252), "b"(0)); }
#else
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

static void *leave(void *first) {
    pthread_join((pthread_t)first, 0);
    return (void *)syscall(SYS_exit, 0);
}

int main(void) {
    pthread_t last;
    pthread_create(&last, 0, leave, (void *)pthread_self());
    syscall(SYS_exit, 0);
}
#endif
