// sleeper MIB PERIOD_MS: fills its memory, and then checks and rewrites a few pages in each period, or never if that is 0.
// SIGUSR1 has it check everything, and SIGTERM check everything and exit. A wrong word ends it with status 99.
// It prints its process id when it has filled or checked everything.
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { WORDS = 512, PAGES_A_PERIOD = 4 };
static uint64_t *memory, *versions, salt;

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

static uint64_t key(size_t page) { return mix(salt ^ page << 24 ^ versions[page]) | 1; }

static void rewrite(size_t page) {
    versions[page]++;
    for (uint64_t step = key(page), word = 0, i = 0; i < WORDS; i++) memory[page * WORDS + i] = word += step;
}

static void check(size_t page) {
    uint64_t wrong = 0;
    for (uint64_t step = key(page), word = 0, i = 0; i < WORDS; i++) wrong |= memory[page * WORDS + i] ^ (word += step);
    if (wrong) exit(99);
}

int main(int count, char **arguments) {
    if (count != 3) return 2;
    size_t pages = atol(arguments[1]) * 256;
    long period = atol(arguments[2]);
    sigset_t orders;
    sigemptyset(&orders);
    sigaddset(&orders, SIGUSR1);
    sigaddset(&orders, SIGTERM);
    sigprocmask(SIG_BLOCK, &orders, NULL);
    salt = mix(getpid());
    memory = mmap(NULL, pages * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    versions = calloc(pages, sizeof *versions);
    for (size_t page = 0; page < pages; page++) rewrite(page);
    dprintf(1, "%d\n", getpid());
    for (uint64_t draw = salt;;) {
        struct timespec rest = {period / 1000, period % 1000 * 1000000};
        int order = sigtimedwait(&orders, NULL, period ? &rest : NULL);
        for (int i = 0; order < 0 && i < PAGES_A_PERIOD; i++) {
            size_t page = mix(++draw) % pages;
            check(page);
            rewrite(page);
        }
        if (order < 0) continue;
        for (size_t page = 0; page < pages; page++) check(page);
        dprintf(1, "%d\n", getpid());
        if (order == SIGTERM) return 0;
    }
}
