/* Times single remote faults as the faulting thread sees them, and checks each page. Run it with far less local
 * memory than MIB. Its pages do not compress, so none stays in the pager. Usage: fault_time MIB FAULTS [PAUSE_MICROSECONDS] */
#include "check.h"

int main(int count, char **arguments) {
    MUST(count >= 3);
    size_t pages = atol(arguments[1]) * (MIB / PAGE), faults = atol(arguments[2]);
    double pause = count > 3 ? atof(arguments[3]) : 5, began = micros();
    char *memory = map(pages * PAGE, 0);
    float *times = mmap(NULL, faults * sizeof *times, RW, MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    for (size_t i = 0; i < pages; i++) stamp(memory + i * PAGE, mix(i + 1));
    double filled = micros();
    for (size_t i = 0; i < pages; i++) expect(memory + i * PAGE, mix(i + 1), "in a scan");
    double scanned = micros();
    for (size_t draw = 0, done = 0; done < faults; draw++) {
        size_t page = mix(draw) % pages;
        unsigned char is_local;
        MUST(!mincore(memory + page * PAGE, PAGE, &is_local) && draw < 100 * faults);
        if (is_local & 1) continue;
        double before = micros();
        (void)*(volatile char *)(memory + page * PAGE);
        times[done++] = micros() - before;
        expect(memory + page * PAGE, mix(page + 1), "after a fault");
        for (before = micros(); micros() - before < pause;) {}
    }
    qsort(times, faults, sizeof *times, ascending);
    printf("{\"p50_us\": %.1f, \"p90_us\": %.1f, \"p99_us\": %.1f, \"fill_mib_per_s\": %.0f, \"scan_mib_per_s\": %.0f}\n",
           times[faults / 2], times[faults * 9 / 10], times[faults * 99 / 100], atol(arguments[1]) * 1e6 / (filled - began),
           atol(arguments[1]) * 1e6 / (scanned - filled));
}
