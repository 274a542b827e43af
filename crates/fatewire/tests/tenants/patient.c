/* Starts small, forbids itself a call that starting an evictor needs, and fills 32 MiB. Then it crashes, or works until `released` is set.
 * Usage: patient crash|work */
#include "check.h"

enum { PAGES = 32 * MIB / PAGE };

uint64_t (*pages)[WORDS];
volatile int released;

__attribute__((noinline)) void visit(size_t page) { expect(pages[page], page + 1, "in a visit"); }

static void *work(void *first) {
    for (size_t page = (size_t)first; !released; page = (page + 1) % 64) visit(page), usleep(1000);
    return NULL;
}

int main(int count, char **arguments) {
    MUST(count == 2);
    filter(500, SYS_setsid, SECCOMP_RET_KILL_PROCESS);
    pages = (void *)map(PAGES * PAGE, 0);
    for (size_t page = 0; page < PAGES; page++) stamp(pages[page], page + 1);
    pthread_t threads[3];
    for (size_t i = 0; i < 3; i++) MUST(!pthread_create(&threads[i], NULL, work, (void *)i));
    if (!strcmp(arguments[1], "crash")) abort();
    dprintf(1, "ready\n");
    for (size_t i = 0; i < 3; i++) MUST(!pthread_join(threads[i], NULL));
    for (size_t page = 0; page < PAGES; page++) visit(page);
    puts("right");
}
