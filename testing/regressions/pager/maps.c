/* Uses up every mapping that the kernel allows, takes the ENOMEM calmly, and works on with read-only data. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
enum { PAGE = 4096, BYTES = 2 << 20, WORK = 32 << 20 };
static char work[WORK];
int main(int count __attribute__((unused)), char **arguments) {
    uint64_t *table = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (long i = 0; i < BYTES / 8; i++) table[i] = i;
    mprotect(table, BYTES, PROT_READ);
    long made = 0;
    for (long most = atol(arguments[1]); made < most && mmap(0, PAGE, PROT_READ, MAP_SHARED, 0, 0) != MAP_FAILED;) made++;
    for (int round = 0; round < 4; round++) {
        for (long i = 0; i < BYTES / 8; i++) if (table[i] != (uint64_t)i) return dprintf(1, "WRONG: word %ld is %#lx\n", i, table[i]), 99;
        for (int pass = 0; pass < 4; pass++) for (long i = 0; i < WORK; i += PAGE) ((volatile char *)work)[i]++;
    }
    dprintf(1, "right, with %ld mappings\n", made);
}
