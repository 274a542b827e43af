/* Processes change one shared anonymous mapping in every way, and check each page against a record of its tag.
 * Usage: shared_model SEED ROUNDS. With no rounds it goes on until SIGTERM, and prints a line for each pass. */
#include "check.h"
#include <semaphore.h>

enum { PAGES = 3072, GROUP = 8, GROUPS = PAGES / GROUP, WORKERS = 3, STEPS = 400 };

/* This is too small to be paged, so it cannot go wrong together with the pages. */
static struct { uint64_t tags[PAGES], added[GROUPS]; volatile int stop; } *record;
/* Each group of pages has a lock in paged memory, on a page of its own, with a counter that needs no lock. */
struct head { pthread_mutex_t lock; uint64_t counter; char rest[PAGE - sizeof(pthread_mutex_t) - 8]; };
static struct head *heads;
static char *memory;
static uint64_t state;
static int tube[2];

static uint64_t draw(uint64_t limit) { return mix(++state) % limit; }
static void *share(size_t bytes) {
    void *start = mmap(NULL, bytes, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    MUST(start != MAP_FAILED);
    return start;
}
static void check(char *at, int page, int count, const char *when) {
    for (int i = 0; i < count; i++) expect(at + i * PAGE, record->tags[page + i], when);
}
static void change(char *at, int page, int count) {
    for (int i = 0; i < count; i++) stamp(at + i * PAGE, record->tags[page + i] = draw(16) ? mix(++state) : 0);
}

static void step(void) {
    int group = draw(4) ? draw(GROUPS) : draw(2), skip = draw(GROUP), page = group * GROUP + skip;
    int count = 1 + draw(GROUP - skip), other = draw(GROUPS);
    size_t bytes = count * PAGE;
    char *at = memory + (size_t)page * PAGE, *view, copy[PAGE];
    __atomic_fetch_add(&heads[other].counter, 1, __ATOMIC_RELAXED);
    __atomic_fetch_add(&record->added[other], 1, __ATOMIC_RELAXED);
    MUST(!pthread_mutex_lock(&heads[group].lock));
    switch (draw(24)) {
    case 0:
        MUST(!madvise(at, bytes, MADV_REMOVE));
        memset(&record->tags[page], 0, count * 8);
        break;
    case 1: MUST(!madvise(at, bytes, MADV_DONTNEED)); break;
    case 2: /* A second mapping, which then loses its first page. */
        MUST((view = mremap(at, 0, bytes, MREMAP_MAYMOVE)) != MAP_FAILED);
        check(view, page, 1, "through a second mapping");
        MUST(!munmap(view, PAGE));
        change(view + PAGE, page + 1, count - 1);
        MUST(!munmap(view, bytes));
        break;
    case 3: /* A second mapping that takes the place of private memory, and then grows. */
        view = memset(map(bytes, 0), 1, bytes);
        MUST(mremap(at, 0, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, view) == view);
        MUST((view = mremap(view, PAGE, bytes, MREMAP_MAYMOVE)) != MAP_FAILED);
        check(view, page, count, "after growing");
        MUST(!munmap(view, bytes));
        break;
    case 4:
        MUST((memory = mremap(memory, PAGES * PAGE, PAGES * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, map(PAGES * PAGE, 0))) != MAP_FAILED);
        at = memory + (size_t)page * PAGE;
        break;
    case 5:
        MUST(write(tube[1], at, PAGE) == PAGE && read(tube[0], copy, PAGE) == PAGE);
        check(copy, page, 1, "read by the kernel");
        break;
    case 6:
        change(copy, page, 1);
        MUST(write(tube[1], copy, PAGE) == PAGE && read(tube[0], at, PAGE) == PAGE);
        break;
    case 7:
        MUST(!mprotect(at, bytes, PROT_READ));
        check(at, page, count, "while read-only");
        MUST(!mprotect(at, bytes, RW));
        break;
    case 8: {
        pid_t child = draw(4) ? -2 : fork();
        if (!child) check(at, page, count, "in a child"), change(at, page, count), _exit(0);
        if (child != -2) reap(child);
        break;
    }
    case 9 ... 15: change(at, page, count); break;
    }
    if (draw(2)) check(at, page, count, "after a step");
    MUST(!pthread_mutex_unlock(&heads[group].lock));
}

static void stop(int number) { record->stop = number; }

int main(int count, char **arguments) {
    MUST(count == 3);
    int rounds = atoi(arguments[2]);
    record = share(sizeof *record), heads = share(GROUPS * sizeof *heads), memory = share(PAGES * PAGE);
    signal(SIGTERM, stop);
    pthread_mutexattr_t kind;
    MUST(!pthread_mutexattr_init(&kind) && !pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED));
    for (int group = 0; group < GROUPS; group++) {
        MUST(!pthread_mutexattr_setprotocol(&kind, group % 2 ? PTHREAD_PRIO_INHERIT : PTHREAD_PRIO_NONE));
        MUST(!pthread_mutex_init(&heads[group].lock, &kind));
    }
    state = mix(atoi(arguments[1]));
    change(memory, 0, PAGES - 256);
    for (int round = 0; (!rounds || round < rounds) && !record->stop; round++) {
        if (!rounds) dprintf(1, "pass\n");
        pid_t workers[WORKERS];
        for (int worker = 0; worker < WORKERS; worker++) {
            state = mix(state);
            if ((workers[worker] = fork())) continue;
            MUST(!pipe(tube));
            for (int i = 0; i < (rounds ? STEPS : STEPS / 8); i++) step();
            _exit(0);
        }
        for (int worker = 0; worker < WORKERS; worker++) reap(workers[worker]);
        check(memory, 0, PAGES, "after a round");
        for (int group = 0; group < GROUPS; group++) MUST(heads[group].counter == record->added[group]);
    }
    puts("right");
}
