// readers MIB WORKERS: fills a table, and forks workers that only ever read it. At each line of input, each worker checks all of it.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static uint64_t word(uint64_t x) { x *= 0x9e3779b97f4a7c15; x ^= x >> 29; return x * 0xbf58476d1ce4e5b9; }

int main(int argc __attribute__((unused)), char **argv) {
    long words = atol(argv[1]) << 17, workers = atol(argv[2]);
    uint64_t *table = malloc(words * 8);
    int orders[64][2], done[2], status;
    char byte;
    for (long i = 0; i < words; i++) table[i] = word(i);
    if (pipe(done)) return 2;
    for (int w = 0; w < workers; w++) {
        if (pipe(orders[w])) return 2;
        if (fork()) continue;
        for (int other = 0; other <= w; other++) close(orders[other][1]);
        while (read(orders[w][0], &byte, 1) == 1) {
            for (long i = 0; i < words; i++) if (table[i] != word(i)) return puts("WRONG");
            if (write(done[1], &byte, 1) != 1) return 2;
        }
        return 0;
    }
    for (puts("ready"); fflush(stdout), getchar() == '\n'; puts("read"))
        for (int w = 0; w < workers; w++) if (write(orders[w][1], &byte, 1) != 1 || read(done[0], &byte, 1) != 1) return 2;
    for (int w = 0; w < workers; w++) close(orders[w][1]);
    while (wait(&status) > 0) if (status) return 1;
}
