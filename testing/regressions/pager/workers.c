/* "workers hog SECONDS" writes scattered pages of 40 MiB. "workers pool SECONDS COUNT" fills a few scattered pages, forks idle
 * workers, and waits until the pages have been evicted; every worker then checks them. It prints a dot for each round. */
#define _GNU_SOURCE
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
enum { PAGE = 4096, WORDS = 512, PAGES = 32, BYTES = 40 << 20 };
int main(int count __attribute__((unused)), char **arguments) {
    volatile uint64_t *table = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (uint64_t start = time(0), round = 1; time(0) - start < (uint64_t)atoi(arguments[2]); round++) {
        if (!strcmp(arguments[1], "hog")) { for (int i = 0; i < 1000; i++) table[rand() % (BYTES / 8)] = round; continue; }
        int go[2], status;
        unsigned char is_local = 1;
        for (long i = 0; i < PAGES; i++) table[i * 3 * WORDS] = round << 32 | i;
        /* Read-ahead may have filled the gaps. */
        for (long i = 0; i < PAGES; i++) madvise((void *)(table + (i * 3 + 1) * WORDS), i + 1 < PAGES ? 2 * PAGE : 1 << 20, MADV_DONTNEED);
        if (pipe(go)) return 2;
        for (int i = 0; i < atoi(arguments[3]); i++) {
            if (fork()) continue;
            close(go[1]);
            if (read(go[0], &status, 1)) _exit(2);
            for (long i = 0; i < PAGES; i += 8) if (table[i * 3 * WORDS] != (round << 32 | i)) dprintf(1, "WRONG: page %ld\n", i), _exit(99);
            _exit(0);
        }
        for (int i = 0; i < 150 && is_local & 1; i++) usleep(20000), mincore((void *)table, PAGE, &is_local);
        close(go[0]), close(go[1]);
        while (wait(&status) > 0) if (status) return dprintf(1, "WRONG: a worker ended with wait status %#x\n", status), 99;
        dprintf(1, ".");
    }
}
