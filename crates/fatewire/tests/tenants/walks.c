/* Fills 32 MiB and waits for the end of its input. It then forks, and both processes check and change every page, each in a
 * scattered order of its own, while the parent discards some. It ends with "right". */
#include "check.h"

enum { PAGES = 32 * (MIB / PAGE), DISCARDED_EVERY = 61 };

int main(void) {
    char *memory = map(PAGES * PAGE, 0), byte;
    for (uint64_t page = 0; page < PAGES; page++) stamp(memory + page * PAGE, page + 1);
    dprintf(1, "filled\n");
    MUST(read(0, &byte, 1) == 0);
    /* Room counts only once eviction has stopped for a while. */
    usleep(400 * 1000);

    pid_t child = fork();
    uint64_t stride = child ? 3001 : 5003;
    for (uint64_t step = 0; step < PAGES; step++) {
        uint64_t page = step * stride % PAGES;
        int is_discarded = child && page % DISCARDED_EVERY == 0;
        if (is_discarded) MUST(!madvise(memory + page * PAGE, PAGE, MADV_DONTNEED));
        expect(memory + page * PAGE, is_discarded ? 0 : page + 1, "the walk");
        stamp(memory + page * PAGE, page + stride);
    }
    for (uint64_t page = 0; page < PAGES; page++) expect(memory + page * PAGE, page + stride, "the end");
    if (!child) return 0;
    reap(child);
    dprintf(1, "right\n");
}
