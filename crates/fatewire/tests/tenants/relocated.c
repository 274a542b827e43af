/* Has a large table that the loader relocates and makes read-only. It must be evicted, and stay what it was. */
#include "check.h"

enum { ENTRIES = 1 << 19, TABLE_PAGES = ENTRIES * 8 / PAGE, LARGE = 32 * MIB };

/* Each entry holds its own address. */
extern void *const table[ENTRIES];
__asm__(".pushsection .data.rel.ro\n.balign 4096\ntable:\n.rept 1 << 19\n.quad .\n.endr\n.popsection");

static int local_pages(void) {
    unsigned char is_local[TABLE_PAGES];
    int count = 0;
    MUST(!mincore((void *)table, sizeof table, is_local));
    for (int page = 0; page < TABLE_PAGES; page++) count += is_local[page] & 1;
    return count;
}

static void verify(void) {
    for (int i = 0; i < ENTRIES; i++) MUST(table[i] == &table[i]);
}

int main(void) {
    for (int round = 0; local_pages() > TABLE_PAGES / 8; round++) {
        if (round == 200) WRONG("%d pages of the table are local", local_pages());
        MUST(!munmap(memset(map(LARGE, 0), 1, LARGE), LARGE));
    }
    pid_t child = fork();
    verify();
    if (child == 0) prctl(PR_SET_DUMPABLE, 0), *(void *volatile *)table = NULL, _exit(0);
    int status;
    MUST(waitpid(child, &status, 0) == child && WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
    puts("right");
}
