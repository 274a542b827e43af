/* Times the calls that the pager must follow, in microseconds each. */
#include "check.h"
#include <spawn.h>

static void map_and_unmap(void) { MUST(!munmap(map(16 * PAGE, 0), 16 * PAGE)); }

static void map_touch_and_unmap(void) { MUST(!munmap(memset(map(64 * PAGE, 0), 1, 64 * PAGE), 64 * PAGE)); }

static void grow_heap(void) { MUST(sbrk(PAGE) != (void *)-1); }

static void flip_protection(void) {
    static char *code;
    code = code ?: map(PAGE, 0);
    MUST(!mprotect(code, PAGE, RW) && !mprotect(code, PAGE, PROT_READ | PROT_EXEC));
}

static void *nothing(void *unused) { return unused; }

static void start_thread(void) {
    pthread_t thread;
    MUST(!pthread_create(&thread, NULL, nothing, NULL) && !pthread_join(thread, NULL));
}

static void start_program(void) {
    pid_t child;
    MUST(!posix_spawnp(&child, "true", NULL, NULL, (char *[]){"true", NULL}, environ));
    reap(child);
}

static double mean(void (*call)(void), int times) {
    double began = micros();
    for (int i = 0; i < times; i++) call();
    return (micros() - began) / times;
}

/* The median time of `call` when it follows a 2 ms pause, during which the tracer stops polling and sleeps. */
static double median_after_a_pause(void (*call)(void)) {
    float times[201];
    for (int i = 0; i < 201; i++) {
        for (double began = micros(); micros() - began < 2000;) {}
        times[i] = mean(call, 1);
    }
    qsort(times, 201, sizeof *times, ascending);
    return times[100];
}

int main(void) {
    printf("{\"mmap_munmap\": %.1f", mean(map_and_unmap, 2000));
    printf(", \"after_a_pause\": %.1f", median_after_a_pause(map_and_unmap));
    printf(", \"with_256_kib_written\": %.1f", mean(map_touch_and_unmap, 500));
    printf(", \"brk\": %.1f", mean(grow_heap, 1000));
    printf(", \"mprotect_twice\": %.1f", mean(flip_protection, 1000));
    printf(", \"thread\": %.1f", mean(start_thread, 500));
    printf(", \"program\": %.1f}\n", mean(start_program, 100));
}
