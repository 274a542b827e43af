/* Usage: grow locked, which locks its memory and grows a buffer with realloc; grow unlocked, the same with no lock;
 * or grow file, which has a thread, reads a mapped file, unmaps it, and then grows a buffer once. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static void *idle(void *unused) { return pause(), unused; }
static char *grow(char *buffer, long had, long bytes) {
    dprintf(1, "realloc to %ld KiB: ", bytes >> 10);
    char *grown = realloc(buffer, bytes);
    if (!grown) perror("realloc"), exit(2);
    dprintf(1, "%s\n", grown == buffer ? "in place" : "moved");
    for (long i = 0; i < had; i++) if (grown[i] != 1) dprintf(1, "WRONG: byte %ld\n", i), exit(99);
    return memset(grown + had, 1, bytes - had), grown;
}
int main(int count __attribute__((unused)), char **arguments) {
    if (!strncmp(arguments[1], "file", 4)) {
        pthread_attr_t small;
        pthread_attr_init(&small), pthread_attr_setstacksize(&small, 1 << 16), pthread_create(&(pthread_t){0}, &small, idle, 0);
        FILE *file = tmpfile();
        long bytes = 200 << 20;
        void *input = ftruncate(fileno(file), bytes) ? MAP_FAILED : mmap(0, bytes, PROT_READ, MAP_SHARED, fileno(file), 0);
        char *buffer = grow(0, 0, 3 << 20);
        if (strcmp(arguments[1], "file-kept")) munmap(input, bytes);
        grow(buffer, 3 << 20, 150 << 20);
    } else {
        if (!strcmp(arguments[1], "locked") && mlockall(MCL_CURRENT | MCL_FUTURE)) return perror("mlockall"), 2;
        char *buffer = 0;
        for (long had = 0, bytes = 256 << 10; bytes < 24 << 20; had = bytes, bytes += bytes / 2) buffer = grow(buffer, had, bytes);
    }
    dprintf(1, "right\n");
}
