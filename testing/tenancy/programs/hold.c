/* Fills memory, and then checks and rewrites pages, a few of them far more often than the rest. For each line of input it
 * prints the touches and the longest one's microseconds since the last. When the input ends it checks every page.
 * No page compresses. Usage: hold MIB */
#include "../../../crates/fatewire/tests/tenants/check.h"
#include <stdatomic.h>

enum { THREADS = 4 };

static long pages;
static _Atomic long touches, longest, has_ended;
static pthread_barrier_t filled;

static void *work(void *seed) {
    char *memory = map(pages * PAGE, 0);
    uint64_t *tags = calloc(pages, sizeof *tags), draws = (uint64_t)getpid() << 40 | (uint64_t)seed << 36;
    for (long i = 0; i < pages; i++) stamp(memory + i * PAGE, tags[i] = mix(++draws));
    pthread_barrier_wait(&filled);
    while (!has_ended) {
        uint64_t draw = mix(++draws), page = mix(mix(draw) % pages >> draw % 20) % pages;
        double before = micros();
        expect(memory + page * PAGE, tags[page], "after a touch");
        if (draw >> 32 < UINT32_MAX / 10 * 3) stamp(memory + page * PAGE, tags[page] = draw);
        long time = micros() - before, known = longest;
        while (time > known && !atomic_compare_exchange_weak(&longest, &known, time)) {}
        touches++;
    }
    for (long i = 0; i < pages; i++) expect(memory + i * PAGE, tags[i], "at the end");
    return NULL;
}

int main(int count, char **arguments) {
    MUST(count == 2 && !pthread_barrier_init(&filled, NULL, THREADS + 1));
    pages = atol(arguments[1]) * (MIB / PAGE) / THREADS;
    pthread_t threads[THREADS];
    for (long i = 0; i < THREADS; i++) MUST(!pthread_create(&threads[i], NULL, work, (void *)i));
    pthread_barrier_wait(&filled);
    while (getchar() != EOF) dprintf(1, "%ld %ld\n", atomic_exchange(&touches, 0), atomic_exchange(&longest, 0));
    has_ended = 1;
    for (int i = 0; i < THREADS; i++) MUST(!pthread_join(threads[i], NULL));
}
