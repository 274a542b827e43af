/* Has a large table that the loader relocates and makes read-only. While other memory is evicted, it must stay what it
 * was: a private mapping of the program's file. */
#include "check.h"

enum { ENTRIES = 1 << 18, LARGE = 32 * MIB, CONSTANT = 77, ROUNDS = 20 };

/* Each entry holds its own address, and a constant that is in the file. */
extern const volatile struct { const volatile void *address; long constant; } table[ENTRIES];
__asm__(".pushsection .data.rel.ro\n.balign 4096\ntable:\n.rept 1 << 18\n.quad ., 77\n.endr\n.popsection");

static void verify(void) {
    for (int i = 0; i < ENTRIES; i++) MUST(table[i].address == &table[i] && table[i].constant == CONSTANT);
}

int main(void) {
    for (int round = 0; round < ROUNDS; round++) MUST(!munmap(memset(map(LARGE, 0), 1, LARGE), LARGE));
    pid_t child = fork();
    verify();
    if (child == 0) prctl(PR_SET_DUMPABLE, 0), *(volatile char *)table = 0, _exit(0);
    int status;
    MUST(waitpid(child, &status, 0) == child && WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
    MUST(!madvise((void *)table, sizeof table, MADV_DONTNEED));
    for (int i = 0; i < ENTRIES; i++) MUST(table[i].constant == CONSTANT);
    puts("right");
}
