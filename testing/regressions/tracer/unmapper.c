/* One process prints the time every 5 ms. When the file "go" appears, another unmaps a dirty page of mount/file while
 * its other threads allocate and wait, and a child of it exits. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <time.h>
#include <unistd.h>
static char *page;
static void await(void) { while (access("go", F_OK)) usleep(10000); }
static void *unmap(void *unused) { return await(), *(volatile char *)page = 2, munmap(page, 4096), unused; }
static void *allocate(void *unused __attribute__((unused))) { return await(), usleep(200000), mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
int main(void) {
    pthread_t thread;
    if (!fork()) for (struct timespec now;; usleep(5000)) clock_gettime(CLOCK_REALTIME, &now), dprintf(1, "%ld.%09ld\n", now.tv_sec, now.tv_nsec);
    if (!fork()) await(), usleep(500000), _exit(0);
    if ((page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open("mount/file", O_RDWR), 0)) == MAP_FAILED) return 2;
    *page = 1;
    pthread_create(&thread, 0, unmap, 0), pthread_create(&thread, 0, allocate, 0);
    for (;;) select(0, 0, 0, 0, &(struct timeval){100, 0});
}
