/* Forks with 20 MiB in use, under a cap of 32 MiB. Usage: sharing read|write|push
 * After the fork the child reads all of it or writes all of it, or the parent pushes it out and waits for a SIGTERM. */
#include "check.h"

enum { CAP = 32 * MIB, BYTES = 20 * MIB, PAGES = BYTES / PAGE, PATIENCE_MICROS = 60000000 };

static char *memory;

static void fill(char *pages, long count, long first_tag) {
    for (long i = 0; i < count; i++) stamp(pages + i * PAGE, mix(first_tag + i));
}

static void verify(long first_tag) {
    for (long i = 0; i < PAGES; i++) expect(memory + i * PAGE, mix(first_tag + i), "after a fork");
}

static long local_pages(void) {
    unsigned char is_local[PAGES];
    long count = 0;
    MUST(!mincore(memory, BYTES, is_local));
    for (long i = 0; i < PAGES; i++) count += is_local[i] & 1;
    return count;
}

static long proportional_bytes(pid_t process) {
    char path[64], text[4096] = "";
    snprintf(path, sizeof path, "/proc/%d/smaps_rollup", process);
    int file = open(path, O_RDONLY);
    MUST(read(file, text, sizeof text - 1) > 0 && !close(file));
    return atol(strstr(text, "Pss_Anon:") + 9) * 1024;
}

static void await_term(void) {
    sigset_t term;
    sigemptyset(&term), sigaddset(&term, SIGTERM);
    MUST(sigwaitinfo(&term, NULL) == SIGTERM);
}

int main(int count, char **arguments) {
    MUST(count == 2);
    sigset_t term;
    sigemptyset(&term), sigaddset(&term, SIGTERM), sigprocmask(SIG_BLOCK, &term, NULL);
    int writes = !strcmp(arguments[1], "write"), pushes = !strcmp(arguments[1], "push");
    fill(memory = map(BYTES, 0), PAGES, 1);
    pid_t child = fork();
    if (!child && writes) {
        fill(memory, PAGES, 1 + PAGES);
        for (double began = micros(); proportional_bytes(getpid()) + proportional_bytes(getppid()) > CAP; usleep(10000))
            if (micros() - began > PATIENCE_MICROS) WRONG("the copies were never charged");
    } else if (!child && pushes) {
        await_term();
        if (local_pages() > PAGES / 2) WRONG("the child has kept %ld pages", local_pages());
    } else if (child && pushes) {
        while (local_pages() > PAGES / 10) {
            char *other = map(2 * CAP, 0);
            fill(other, 2 * CAP / PAGE, 1 + PAGES);
            MUST(!munmap(other, 2 * CAP));
        }
        dprintf(1, "pushed\n");
        await_term();
        kill(child, SIGTERM);
    } else if (!writes) {
        verify(1);
        usleep(child ? 400000 : 500000);
        if (local_pages() < PAGES) WRONG("only %ld of %d pages have stayed", local_pages(), PAGES);
    }
    verify(!child && writes ? 1 + PAGES : 1);
    if (child) reap(child), verify(1), puts("right");
}
