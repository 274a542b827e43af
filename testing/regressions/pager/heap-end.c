// One thread grows the heap with sbrk and fills each new part. Others only ask where the heap ends, with brk(0), which
// changes nothing. That is the call which musl's sbrk(0) makes. usage: heap-end ask|getpid
#define _GNU_SOURCE
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { BLOCK = 6 << 20, BLOCKS = 100, PAGE = 4096, ASKERS = 8 };
static atomic_int is_asking;

static void *ask(void *number) {
    for (;;) is_asking ? syscall((long)number, 0) : usleep(50);
    return 0;
}

int main(int count, char **words) {
    static char *blocks[BLOCKS];
    long number = count > 1 && !strcmp(words[1], "ask") ? SYS_brk : SYS_getpid, wrong = 0, zeros = 0;
    pthread_t thread;
    for (int i = 0; i < ASKERS; i++) pthread_create(&thread, 0, ask, (void *)number);
    for (int i = 0; i < BLOCKS; i++) {
        is_asking = 1;
        usleep(500);
        blocks[i] = sbrk(BLOCK);
        is_asking = 0;
        if (blocks[i] == (char *)-1) return 2;
        memset(blocks[i], 1 + i, BLOCK);
    }
    for (int i = 0; i < BLOCKS; i++)
        for (int at = 0; at < BLOCK; at += PAGE) wrong += blocks[i][at] != 1 + i, zeros += !blocks[i][at];
    printf("%ld pages are wrong, of which %ld are zeros\n", wrong, zeros);
    return wrong > 0;
}
