/* When the file "go" appears, writes a page to mount/file with O_DIRECT, and uses memory until the write has returned.
 * Usage: pinned read-only|writable */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static char *page;
static volatile int file, written;
static void *put(void *unused) { return written = pwrite(file, page, 4096, 0), unused; }
int main(int count __attribute__((unused)), char **given) {
    volatile char *filler = mmap(0, 32 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    pthread_t thread;
    memset(page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 7, 4096);
    if (!strcmp(given[1], "read-only") && mprotect(page, 4096, PROT_READ)) return 2;
    if ((file = open("mount/file", O_RDWR | O_DIRECT)) < 0 || pwrite(file, page, 4096, 0) != 4096) return 2;
    puts("ready"), fflush(stdout);
    while (access("go", F_OK)) usleep(10000);
    pthread_create(&thread, 0, put, 0), usleep(300000);
    for (; !written; sleep(1)) for (int i = 0; i < 32 << 20; i += 4096) filler[i]++;
    puts(written == 4096 && page[0] == 7 ? "RIGHT" : "WRONG");
    return written != 4096 || page[0] != 7;
}
