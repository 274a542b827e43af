/* A tree of processes that live for seconds, each of which checks and changes its own copy of memory, until stdin closes.
 *
 * Parents may end before their children. The first process prints `ok` and the time at which each of its rounds began,
 * and any process prints `WRONG`. With `--spoil` it changes a page without a record. */
#define _GNU_SOURCE
#include <poll.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, PAGES = 8192, PROCESSES = 4, VISITS = 64, SPAN = 40 };

static uint64_t (*memory)[WORDS];
/* These are in shared mappings that are too small to be paged. Each process has versions of its own. Zero is a discarded page. */
static uint64_t *versions;
static struct { atomic_int processes; atomic_ullong version; } *tree;

static void *mapped(size_t length, int sharing) {
    void *start = mmap(NULL, length, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) exit(4);
    return start;
}

static long long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

/* Odd versions compress well. */
static void draw(uint64_t *image, size_t page, uint64_t version) {
    uint64_t word = version * PAGES + page;
    for (size_t i = 0; i < WORDS; i++) {
        if (version % 2 == 0 || i % 64 == 0) word = (word ^ word >> 29) * 0x9e3779b97f4a7c15 + 1;
        image[i] = version ? word : 0;
    }
}

static void check(size_t page) {
    uint64_t image[WORDS];
    draw(image, page, versions[page]);
    if (!memcmp(image, memory[page], PAGE)) return;
    printf("WRONG page %zu in process %d\n", page, getpid());
    exit(3);
}

static void visit(size_t page) {
    check(page);
    int choice = rand() % 1000;
    if (choice < 2 && page + SPAN <= PAGES) {
        if (madvise(memory[page], SPAN * PAGE, MADV_DONTNEED)) exit(4);
        memset(&versions[page], 0, SPAN * sizeof *versions);
    } else if (choice < 300) {
        draw(memory[page], page, versions[page] = ++tree->version);
    }
}

/* Returns true in the child. */
static int branch(void) {
    size_t length = PAGES * sizeof *versions;
    uint64_t *copy = memcpy(mapped(length, MAP_SHARED), versions, length);
    pid_t child = fork();
    if (child < 0) exit(4);
    munmap(child ? copy : versions, length);
    if (child) return 0;
    versions = copy;
    srand(getpid());
    return 1;
}

int main(int count, char **arguments) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    memory = mapped((size_t)PAGES * PAGE, MAP_PRIVATE);
    versions = mapped(PAGES * sizeof *versions, MAP_SHARED);
    tree = mapped(sizeof *tree, MAP_SHARED);
    for (size_t page = 0; page < PAGES; page++) draw(memory[page], page, versions[page] = ++tree->version);
    if (count > 1 && !strcmp(arguments[1], "--spoil")) draw(memory[0], 0, ++tree->version);

    long long last_moment = 0; /* It stays zero in the first process. */
    int status;
    struct pollfd input = {.fd = 0, .events = POLLIN};
    while (!poll(&input, 1, 1) && (!last_moment || now() < last_moment)) {
        if (!last_moment) printf("ok %lld\n", now());
        size_t first = rand(), in_order = rand() % 3 == 0;
        for (size_t i = 0; i < VISITS; i++) visit((in_order ? first + i : (size_t)rand()) % PAGES);
        if (rand() % 20 == 0 && tree->processes < PROCESSES) {
            tree->processes++;
            if (branch()) last_moment = now() + rand() % 5000 * 1000000LL;
        }
        while (waitpid(-1, &status, WNOHANG) > 0) {
            if (status) return 3;
        }
    }
    for (size_t page = 0; page < PAGES; page++) check(page);
    tree->processes--;
    while (!last_moment && wait(&status) > 0) {
        if (status) return 3;
    }
    return 0;
}
