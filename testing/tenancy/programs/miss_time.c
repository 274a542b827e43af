/* Four threads touch pages at random, write three in ten, and time each touch of a page that is not local.
 * Every page is checked, and none compresses. Usage: miss_time MIB TOUCHES_FOR_EACH [THREADS [SECONDS]]
 * With SECONDS the pages do compress, and are first left to go cold for that long. */
#include "../../../crates/fatewire/tests/tenants/check.h"
#include "../../../crates/fatewire/tests/tenants/records.h"

enum { PAUSE_MICROS = 5 };

static long thread_count = 4, pages, touches, cooling;
static _Atomic long misses;
static float *times;
static pthread_barrier_t filled;

static void fill(char *page, uint64_t tag) { cooling ? put_records(page, PAGE, tag) : stamp(page, tag); }

static void check(const char *page, uint64_t tag) {
    _Alignas(8) char wanted[PAGE];
    fill(wanted, tag);
    if (memcmp(page, wanted, PAGE)) WRONG("after a touch: %p, tagged %lx", page, tag);
}

static void *touch(void *seed) {
    char *memory = map(pages * PAGE, 0);
    uint64_t *tags = calloc(pages, sizeof *tags);
    for (long i = 0; i < pages; i++) fill(memory + i * PAGE, tags[i] = mix(i + 1));
    sleep(cooling);
    pthread_barrier_wait(&filled);
    for (long i = 0; i < touches; i++) {
        uint64_t draw = mix(i * thread_count + (long)seed + 1), page = draw % pages;
        unsigned char is_local;
        MUST(!mincore(memory + page * PAGE, PAGE, &is_local));
        double before = micros();
        (void)*(volatile char *)(memory + page * PAGE);
        float time = micros() - before;
        if (!(is_local & 1)) times[misses++] = time;
        check(memory + page * PAGE, tags[page]);
        if (mix(draw) % 10 < 3) fill(memory + page * PAGE, tags[page] = draw);
        for (before = micros(); micros() - before < PAUSE_MICROS;) {}
    }
    return NULL;
}

int main(int count, char **arguments) {
    if (count > 3) thread_count = atol(arguments[3]);
    if (count > 4) cooling = atol(arguments[4]);
    MUST(count >= 3 && !pthread_barrier_init(&filled, NULL, thread_count));
    pages = atol(arguments[1]) * (MIB / PAGE) / thread_count, touches = atol(arguments[2]);
    times = mmap(NULL, thread_count * touches * sizeof *times, RW, MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    pthread_t threads[thread_count];
    for (long i = 0; i < thread_count; i++) MUST(!pthread_create(&threads[i], NULL, touch, (void *)i));
    for (long i = 0; i < thread_count; i++) MUST(!pthread_join(threads[i], NULL));
    qsort(times, misses, sizeof *times, ascending);
    double sum = 0;
    for (long i = 0; i < misses; i++) sum += times[i];
    fprintf(fopen("figures", "w"), "{\"misses\": %ld, \"mean_us\": %.1f, \"p50_us\": %.1f, \"p99_us\": %.1f}\n",
            misses, sum / (misses ?: 1), times[misses / 2], times[misses * 99 / 100]);
}
