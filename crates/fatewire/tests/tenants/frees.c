/* Usage: frees MIB. At each line of input it fills MIB mebibytes, or frees all but a scattering of their pages, in turn.
 * It prints what it has done. In between, it and a child that shares those pages keep checking and rewriting them. */
#include "check.h"
#include <poll.h>

enum { KEPT_ONE_IN = 16 };

static char *memory;
static uint64_t *tags;
static size_t pages;

static void check_all(void) {
    for (size_t page = 0; page < pages; page++)
        if (tags[page]) expect(memory + page * PAGE, tags[page], "a kept page");
}

/* Checks kept pages at random, and rewrites some, until `fd` is readable. */
static void work_until(int fd) {
    static uint64_t step;
    while (!poll(&(struct pollfd){fd, POLLIN, 0}, 1, 2))
        for (int i = 0; i < 8; i++) {
            size_t page = mix(++step) % pages / KEPT_ONE_IN * KEPT_ONE_IN;
            expect(memory + page * PAGE, tags[page], "at work");
            if (i == 0) stamp(memory + page * PAGE, tags[page] = mix(step + getpid()) | 1);
        }
}

static int next_line(void) {
    char letter;
    work_until(0);
    return read(0, &letter, 1) == 1;
}

int main(int argc, char **argv) {
    MUST(argc == 2);
    pages = (size_t)atoi(argv[1]) * MIB / PAGE;
    memory = map(pages * PAGE, 0);
    tags = (uint64_t *)map(pages * sizeof *tags, 0);
    for (uint64_t round = 1;; round++) {
        for (size_t page = 0; page < pages; page++)
            if (!tags[page]) stamp(memory + page * PAGE, tags[page] = mix(round * pages + page) | 1);
        check_all();
        dprintf(1, "filled %lu\n", round);
        if (!next_line()) break;

        for (size_t page = 0; page < pages; page += KEPT_ONE_IN) {
            MUST(!madvise(memory + (page + 1) * PAGE, (KEPT_ONE_IN - 1) * PAGE, MADV_DONTNEED));
            memset(tags + page + 1, 0, (KEPT_ONE_IN - 1) * sizeof *tags);
        }
        int ends[2];
        MUST(!pipe(ends));
        pid_t child = fork();
        close(ends[child == 0]);
        if (child == 0) {
            work_until(ends[0]);
            check_all();
            _exit(0);
        }
        dprintf(1, "freed %lu\n", round);
        int goes_on = next_line();
        close(ends[1]);
        reap(child);
        if (!goes_on) break;
    }
    check_all();
    dprintf(1, "right\n");
}
