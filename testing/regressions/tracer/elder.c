// --local 64MiB. After many programs, a small process idles until a younger one thrashes, and then checks its memory.
// The status is 1 if it ends only after the younger one, which lasts for 15 s.
#include "../../../crates/fatewire/tests/tenants/check.h"

static char *fill(long pages) {
    char *memory = map(pages * PAGE, 0);
    for (long page = 0; page < pages; page++) stamp(memory + page * PAGE, mix(page));
    return memory;
}

int main(void) {
    enum { SMALL = 20 * MIB / PAGE, LARGE = 70 * MIB / PAGE };
    int filled[2], thrashes[2], status;
    char byte;
    for (int i = 0; i < 9; i++) MUST(!system(":"));
    MUST(!pipe(filled) && !pipe(thrashes));
    pid_t elder = fork();
    if (!elder) {
        char *memory = fill(SMALL);
        MUST(write(filled[1], "", 1) == 1 && read(thrashes[0], &byte, 1) == 1);
        sleep(1);
        for (long page = 0; page < SMALL; page++) expect(memory + page * PAGE, mix(page), "the elder");
        _exit(0);
    }
    MUST(read(filled[0], &byte, 1) == 1);
    usleep(100000);
    pid_t younger = fork();
    if (!younger) {
        alarm(15);
        char *memory = fill(LARGE);
        MUST(write(thrashes[1], "", 1) == 1);
        for (long step = 0;; step++) expect(memory + mix(step) % LARGE * PAGE, mix(mix(step) % LARGE), "the younger");
    }
    pid_t first = wait(&status);
    kill(first == elder ? younger : elder, SIGKILL);
    MUST(status == (first == elder ? 0 : SIGALRM));
    return first != elder;
}
