/* Checks and rewrites its memory from two processes until SIGTERM, and prints a line after each pass. Its second
 * process comes and goes, so that a fork is often under way. Usage: churn MIB [PASSES] */
#include "check.h"

static volatile sig_atomic_t stopping;

static void stop(int number) { stopping = number; }

static void pass(char *memory, size_t pages, uint64_t version) {
    for (size_t i = 0; i < pages; i++) {
        size_t page = i * 2654435761u % pages;
        expect(memory + page * PAGE, mix(version << 32 | page) | 1, "in a pass");
        stamp(memory + page * PAGE, mix((version + 1) << 32 | page) | 1);
    }
}

int main(int count, char **arguments) {
    MUST(count >= 2);
    size_t pages = atol(arguments[1]) * (MIB / PAGE);
    uint64_t passes = count > 2 ? (uint64_t)atol(arguments[2]) : UINT64_MAX;
    char *memory = map(pages * PAGE, 0);
    signal(SIGTERM, stop);
    for (size_t page = 0; page < pages; page++) stamp(memory + page * PAGE, mix(page) | 1);
    for (uint64_t version = 0; version < passes && !stopping; version++) {
        dprintf(1, "pass %lu\n", version);
        pid_t child = fork();
        MUST(child >= 0);
        pass(memory, pages, version);
        if (child == 0) _exit(0);
        int status;
        /* When the task is killed, the child may die before this process does. That is not a failed check. */
        MUST(waitpid(child, &status, 0) == child && (status == 0 || WIFSIGNALED(status)));
    }
    dprintf(1, "right\n");
}
