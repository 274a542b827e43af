/* A helper that shares its parent's memory (CLONE_VM) keeps trying to grow a block in place, which always fails and so
 * changes nothing. The parent kills it, works elsewhere, and checks the block.
 * Usage: sibling ROUNDS KILLS. With KILLS 0 the helper is asked to stop instead. */
#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
enum { PAGE = 4096, BYTES = 16 * PAGE, WORK = 8 << 20 };
static char work[WORK], stack[1 << 16];
static volatile int stops, tries;
static int helper(void *block) { while (!stops) mremap(block, BYTES, 2 * BYTES, 0), tries++; return 0; }
int main(int count __attribute__((unused)), char **arguments) {
    int rounds = atoi(arguments[1]), wrong = 0;
    for (int round = 0; round < rounds; round++) {
        uint64_t *block = mmap(0, BYTES + PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (int i = 0; i < BYTES / 8; i++) block[i] = (uint64_t)(block + i);
        stops = tries = 0;
        pid_t pid = clone(helper, stack + sizeof stack, CLONE_VM | SIGCHLD, block);
        while (!tries) usleep(1000);
        if (atoi(arguments[2])) kill(pid, SIGKILL); else stops = 1;
        waitpid(pid, 0, 0);
        for (int i = 0; i < 3000; i++) ((volatile char *)work)[rand() % WORK]++;
        for (int i = 0; i < BYTES / 8; i++)
            if (block[i] != (uint64_t)(block + i)) { wrong++, printf("WRONG: %p holds %#lx\n", block + i, block[i]); break; }
    }
    printf("%d of %d rounds went wrong\n", wrong, rounds);
    return wrong ? 99 : 0;
}
