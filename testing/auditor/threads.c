/* Threads that check and change the same pages, most of which compress well, until stdin closes.
 *
 * It prints `ok` and the time at which each round began, or `WRONG`. With `--spoil` it puts back an old page itself. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, PAGES = 16384, THREADS = 4, LOCKS = 64, VISITS = 256 };

static uint64_t (*memory)[WORDS];
/* In a shared mapping that is too small to be paged, so it cannot go stale together with a page. Zero is a discarded page. */
static uint64_t *versions;
static pthread_mutex_t locks[LOCKS];
static atomic_bool stop;
static uint64_t owner;

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 31) * 0x9e3779b97f4a7c15;
    return x ^ x >> 29;
}

/* The version also picks how well the page compresses. */
static void draw(uint64_t *image, size_t page, uint64_t version) {
    static const size_t periods[] = {1, 4, 16, 16, 64, 64, 200, WORDS};
    uint64_t key = mix(mix(owner << 32 | page) + version);
    size_t period = periods[key % 8];
    for (size_t i = 0; i < WORDS; i++) image[i] = !version ? 0 : i < period ? mix(key + i) : image[i - period];
}

static void check(size_t page, uint64_t version) {
    uint64_t image[WORDS];
    draw(image, page, version);
    if (!memcmp(image, memory[page], PAGE)) return;
    char line[64];
    _exit(write(1, line, snprintf(line, sizeof line, "WRONG page %zu\n", page)) > 0 ? 3 : 4);
}

/* The child checks one lock's pages, while the parent's threads go on to change them. */
static void check_in_a_child(size_t lock) {
    uint64_t then[PAGES / LOCKS];
    pthread_mutex_lock(&locks[lock]);
    for (size_t i = 0; i < PAGES / LOCKS; i++) then[i] = versions[i * LOCKS + lock];
    pid_t child = fork();
    if (child == 0) {
        for (size_t i = 0; i < PAGES / LOCKS; i++) check(i * LOCKS + lock, then[i]);
        _exit(0);
    }
    pthread_mutex_unlock(&locks[lock]);
    int status;
    if (child < 0 || waitpid(child, &status, 0) != child || (status && status != SIGKILL)) exit(3);
}

static void *work(void *number) {
    unsigned seed = (uintptr_t)number;
    while (!stop) {
        struct timespec began;
        clock_gettime(CLOCK_REALTIME, &began);
        size_t first = rand_r(&seed), in_order = rand_r(&seed) % 4 == 0;
        for (size_t visit = 0; visit < VISITS; visit++) {
            size_t page = in_order ? (first + visit) % PAGES : (size_t)rand_r(&seed) % (visit % 4 ? PAGES / 2 : PAGES);
            int choice = rand_r(&seed) % 300;
            pthread_mutex_lock(&locks[page % LOCKS]);
            check(page, versions[page]);
            if (choice == 0) {
                if (madvise(memory[page], PAGE, MADV_DONTNEED)) exit(4);
                versions[page] = 0;
            } else if (choice < 100) {
                draw(memory[page], page, versions[page] = (uint64_t)began.tv_nsec * VISITS + visit + 1);
            }
            pthread_mutex_unlock(&locks[page % LOCKS]);
        }
        if (rand_r(&seed) % 100 == 0) check_in_a_child(first % LOCKS);
        printf("ok %lld\n", began.tv_sec * 1000000000LL + began.tv_nsec);
    }
    return NULL;
}

int main(int count, char **arguments) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    owner = getpid();
    memory = mmap(NULL, (size_t)PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    versions = mmap(NULL, PAGES * sizeof *versions, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED || versions == MAP_FAILED) return 4;
    for (size_t page = 0; page < PAGES; page++) draw(memory[page], page, versions[page] = 2);
    if (count > 1 && !strcmp(arguments[1], "--spoil")) draw(memory[0], 0, 1);

    pthread_t threads[THREADS];
    for (size_t i = 0; i < LOCKS; i++) pthread_mutex_init(&locks[i], NULL);
    for (uintptr_t i = 0; i < THREADS; i++) {
        if (pthread_create(&threads[i], NULL, work, (void *)i)) return 4;
    }
    while (getchar() != EOF) continue;
    stop = 1;
    for (size_t i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    for (size_t page = 0; page < PAGES; page++) check(page, versions[page]);
    return 0;
}
