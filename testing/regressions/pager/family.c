/* A pre-forking server: each worker fills the same buffer with data of its own, and then forks a helper that reads it.
 * Usage: family WORKERS MIB HELPERS. With HELPERS 0 nobody forks a helper. Each word tells its owner and address. */
#define _GNU_SOURCE
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
static uint64_t *buffer, words;
static void fill(uint64_t *at, uint64_t count, uint64_t owner) { for (uint64_t i = 0; i < count; i++) at[i] = owner << 48 | (uint64_t)(at + i); }
static void check(uint64_t *at, uint64_t count, uint64_t owner) {
    for (uint64_t i = 0; i < count; i++)
        if (at[i] != (owner << 48 | (uint64_t)(at + i))) dprintf(1, "WRONG: %p of worker %lu holds %#lx\n", at + i, owner, at[i]), _exit(99);
}
static int reap(void) { int status, bad = 0; while (wait(&status) > 0) bad |= status; return bad ? 99 : 0; }
static uint64_t *map(uint64_t count) { return mmap(0, count * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
int main(int count __attribute__((unused)), char **arguments) {
    int workers = atoi(arguments[1]), helpers = atoi(arguments[3]), ready[2], go[2];
    uint64_t more = 160 << 17;
    char byte;
    buffer = map(words = (uint64_t)atoi(arguments[2]) << 17);
    uint64_t *heap = map(more);
    if (pipe(ready) || pipe(go)) return 2;
    for (int owner = workers; owner >= 0; owner--) {
        if (owner && fork()) continue;
        fill(buffer, words, owner + 1);
        int is_helper = helpers && !fork();
        if (!owner && !is_helper) break;
        close(go[1]);
        if (!is_helper && write(ready[1], "", 1) != 1) _exit(2);
        if (read(go[0], &byte, 1)) _exit(2);
        check(buffer, words, owner + 1);
        _exit(reap());
    }
    for (int i = 0; i < workers; i++) if (read(ready[0], &byte, 1) != 1) return 2;
    /* The first process now needs more than the cap. */
    fill(heap, more, 1);
    close(go[1]);
    check(heap, more, 1), check(buffer, words, 1);
    if (reap()) return 99;
    puts("right");
}
