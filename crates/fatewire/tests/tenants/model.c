/* Random memory calls from several threads, with every page checked against a model.
 * Usage: model SEED THREADS STEPS FILE. FILE is scratch space for direct I/O. */
#include "check.h"
#include "advise.h"
#include <spawn.h>

enum { REGIONS = 6, PAGES_MAX = 384, RUN_MAX = 48 };
enum { GUARD_INSTALL = 102, GUARD_REMOVE = 103 };
enum { WIPED = 1, NOT_INHERITED = 2, LOCKED = 4, FREED = 8 };

typedef struct { uint64_t tag; int protection, flags; } Page;
typedef struct { char *base; int count; Page pages[PAGES_MAX]; } Region;
typedef struct { uint64_t random; int depth, pipe[2], file; off_t offset; Region regions[REGIONS]; } Model;

static long steps;
static pthread_barrier_t together;

static uint64_t draw(Model *model) { return mix(++model->random); }
static int below(Model *model, int bound) { return draw(model) % bound; }
static char *at(Region *region, int page) { return region->base + (size_t)page * PAGE; }

static void check(Region *region, int index, const char *when) {
    Page *page = &region->pages[index];
    if (!(page->protection & PROT_READ)) return;
    /* After MADV_FREE a page may turn to zeros at any moment, so only a single word can be checked consistently. */
    if (page->flags & FREED) {
        uint64_t word = *(volatile uint64_t *)at(region, index);
        MUST(word == 0 || word == page->tag);
    } else {
        expect(at(region, index), page->tag, when);
    }
}

/* A random tag. Tags with more low zero bits give pages that compress better. */
static uint64_t new_tag(Model *model) {
    static const int shifts[] = {0, 0, 0, 40, 48, 55, 56, 57};
    int shift = shifts[below(model, 8)];
    return below(model, 16) ? draw(model) << shift : 0;
}

static void rewrite(Model *model, Region *region, int index) {
    Page *page = &region->pages[index];
    if (!(page->protection & PROT_WRITE)) return;
    check(region, index, "before a write");
    stamp(at(region, index), page->tag = new_tag(model));
    page->flags &= ~FREED;
}

static void reset(Region *region, int from, int to) {
    for (int i = from; i < to; i++) region->pages[i] = (Page){0, RW, 0};
}

static int any(Region *region, int from, int to, int flags) {
    for (int i = from; i < to; i++)
        if (region->pages[i].flags & flags) return 1;
    return 0;
}

static int all_writable(Region *region, int from, int to) {
    for (int i = from; i < to; i++)
        if (!(region->pages[i].protection & PROT_WRITE)) return 0;
    return 1;
}

static void mark(Region *region, int from, int to, int flag, int on) {
    for (int i = from; i < to; i++) region->pages[i].flags = (region->pages[i].flags & ~flag) | (on ? flag : 0);
}

static void renew(Model *model, Region *region) {
    if (region->base) MUST(!munmap(region->base, region->count * PAGE));
    region->count = 1 + below(model, PAGES_MAX);
    region->base = map(region->count * PAGE, below(model, 4) ? 0 : MAP_POPULATE);
    reset(region, 0, region->count);
}

static void remap(Model *model, Region *region) {
    int count = 1 + below(model, PAGES_MAX), kind = below(model, 3);
    if (any(region, 0, region->count, LOCKED)) return;
    if (kind == 2) count = region->count;
    char *target = kind == 1 ? map(count * PAGE, 0) : NULL;
    if (target) stamp(target, 7);
    /* A fixed move may fail after it has unmapped its target or shrunk its source, so it is tried only on one mapping. */
    for (int i = 0; i < region->count; i++) {
        Page *page = &region->pages[i];
        if (page->protection != RW || page->flags & ~FREED) kind = -1;
    }
    char *moved = kind < 0 ? MAP_FAILED : mremap(region->base, region->count * PAGE, count * PAGE,
                                                 MREMAP_MAYMOVE | (kind == 2 ? MREMAP_DONTUNMAP : 0), NULL);
    if (moved != MAP_FAILED && kind == 2) {
        expect(region->base, 0, "behind MREMAP_DONTUNMAP");
        MUST(!munmap(region->base, region->count * PAGE));
    }
    if (moved != MAP_FAILED && target && count > region->count) {
        MUST((moved = mremap(moved, count * PAGE, count * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, target)) == target);
    } else if (target) {
        MUST(!munmap(target, count * PAGE));
    }
    if (moved == MAP_FAILED) return;
    reset(region, region->count, count);
    region->base = moved, region->count = count;
}

/* Gives advice by a random route. A route that refuses it must change nothing, and `madvise` must not refuse. */
static int give(Model *model, char *start, size_t bytes, int advice) {
    int route = below(model, 2) ? BY_MADVISE : below(model, ROUTES), applied = !advise_by(route, start, bytes, advice);
    MUST(applied || ((route != BY_MADVISE || advice == GUARD_INSTALL) && (errno == EINVAL || errno == EACCES)));
    return applied;
}

static void advise(Model *model, Region *region, int from, int to) {
    static const int harmless[] = {MADV_COLD, MADV_PAGEOUT, MADV_WILLNEED, MADV_POPULATE_READ, MADV_POPULATE_WRITE};
    char *start = at(region, from);
    size_t bytes = (to - from) * PAGE;
    int on = below(model, 2), kind = below(model, 9);
    if (kind < 5 && any(region, from, to, LOCKED)) return;
    if (kind < 4) {
        if (!give(model, start, bytes, kind < 3 ? MADV_DONTNEED : GUARD_INSTALL)) return;
        MUST(kind < 3 || !madvise(start, bytes, GUARD_REMOVE));
        for (int i = from; i < to; i++) region->pages[i].tag = 0;
    } else if (kind == 4) {
        if (give(model, start, bytes, MADV_FREE)) mark(region, from, to, FREED, 1);
    } else if (kind == 5) {
        if (give(model, start, bytes, on ? MADV_WIPEONFORK : MADV_KEEPONFORK)) mark(region, from, to, WIPED, on);
    } else if (kind == 6) {
        if (give(model, start, bytes, on ? MADV_DONTFORK : MADV_DOFORK)) mark(region, from, to, NOT_INHERITED, on);
    } else {
        advise_by(below(model, ROUTES), start, bytes, harmless[below(model, 5)]);
    }
}

/* Makes a random call that the kernel refuses, in some cases after sending an event. No page may change. */
static void fail(Model *model, Region *region, int from, int to) {
    char *start = at(region, from);
    size_t bytes = (to - from) * PAGE, too_many = (size_t)1 << 47;
    switch (below(model, 7)) {
    case 0: return MUST(munmap(start + 1, bytes));
    case 1: return MUST(mmap(start, bytes, RW, MAP_PRIVATE | MAP_FIXED, model->pipe[0], 0) == MAP_FAILED);
    case 2: return MUST(mmap(start, bytes, RW, ANON | MAP_FIXED_NOREPLACE, -1, 0) == MAP_FAILED);
    case 3: return MUST(mremap(start, PAGE, too_many, MREMAP_MAYMOVE) == MAP_FAILED);
    case 4: return MUST(to == region->count || mremap(start, bytes, bytes + PAGE, 0) == MAP_FAILED);
    case 5: return MUST(madvise(start, bytes, MADV_REMOVE));
    default: return MUST(madvise(start + 1, bytes, MADV_FREE));
    }
}

/* Has the kernel read and write pages that may be remote, through a pipe or by direct I/O. */
static void transfer(Model *model, Region *region, int from, int to) {
    int target = below(model, region->count);
    if (!all_writable(region, from, to) || !all_writable(region, target, target + 1) || any(region, from, to, FREED)) return;
    if (model->depth || below(model, 4)) {
        MUST(write(model->pipe[1], at(region, from), PAGE) == PAGE && read(model->pipe[0], at(region, target), PAGE) == PAGE);
        region->pages[target].tag = region->pages[from].tag;
        region->pages[target].flags &= ~FREED;
        return;
    }
    ssize_t bytes = (to - from) * PAGE;
    MUST(pwrite(model->file, at(region, from), bytes, model->offset) == bytes);
    for (int i = from; i < to; i++) stamp(at(region, i), 3);
    MUST(pread(model->file, at(region, from), bytes, model->offset) == bytes);
}

static void step(Model *model);

static void check_all(Model *model, const char *when) {
    for (Region *region = model->regions; region < model->regions + REGIONS; region++)
        for (int i = 0; i < region->count; i++) check(region, i, when);
}

static void become_child(Model *model) {
    model->depth++;
    MUST(!pipe(model->pipe));
    for (Region *region = model->regions; region < model->regions + REGIONS; region++)
        for (int i = 0; i < region->count; i++) {
            Page *page = &region->pages[i];
            page->flags &= ~LOCKED;
            if (page->flags & WIPED) page->tag = 0;
            if (page->flags & NOT_INHERITED) {
                MUST(mmap(at(region, i), PAGE, RW, ANON | MAP_FIXED_NOREPLACE, -1, 0) == at(region, i));
                reset(region, i, i + 1);
            }
        }
    for (int i = below(model, 40); i > 0; i--) step(model);
    check_all(model, "in a child");
    _exit(0);
}

static void branch(Model *model) {
    pid_t child;
    if (below(model, 3) == 0) {
        MUST(!posix_spawnp(&child, "true", NULL, NULL, (char *[]){"true", NULL}, environ));
    } else if ((child = fork()) == 0) {
        become_child(model);
    }
    /* The parent changes its pages while the child still needs the old ones. */
    Region *region = &model->regions[below(model, REGIONS)];
    for (int i = 0; i < region->count; i++) rewrite(model, region, i);
    reap(child);
}

static void *check_from_thread(void *model) { return check_all(model, "in a new thread"), NULL; }

static void step(Model *model) {
    static const int protections[] = {RW, RW, RW, PROT_READ, PROT_NONE, PROT_READ | PROT_EXEC, RW | PROT_EXEC};
    Region *region = &model->regions[below(model, REGIONS)];
    int from = below(model, region->count), to = from + 1 + below(model, RUN_MAX), choice = below(model, 200);
    if (to > region->count) to = region->count;
    size_t bytes = (to - from) * PAGE;
    pthread_t thread;
    if (choice < 50) {
        for (int i = from; i < to; i++) rewrite(model, region, i);
    } else if (choice < 60) {
        for (int i = 0; i < region->count; i++) rewrite(model, region, i);
    } else if (choice < 110) {
        for (int i = to; i-- > from;) check(region, i, "in a read");
    } else if (choice < 118) {
        fail(model, region, from, to);
    } else if (choice < 130) {
        for (int i = 0; i < 16; i++) check(region, below(model, region->count), "in a scattered read");
    } else if (choice < 140) {
        renew(model, region);
    } else if (choice < 158) {
        remap(model, region);
    } else if (choice < 162) {
        MUST(mmap(at(region, from), bytes, RW, ANON | MAP_FIXED, -1, 0) == at(region, from));
        reset(region, from, to);
    } else if (choice < 170) {
        int protection = protections[below(model, 7)];
        MUST(!mprotect(at(region, from), bytes, protection));
        for (int i = from; i < to; i++) region->pages[i].protection = protection;
    } else if (choice < 184) {
        advise(model, region, from, to);
    } else if (choice < 187) {
        int on = below(model, 2) && all_writable(region, from, to);
        MUST(!(on ? mlock : munlock)(at(region, from), bytes));
        mark(region, from, to, LOCKED, on);
    } else if (choice < 197) {
        transfer(model, region, from, to);
    } else if (choice < 199) {
        if (model->depth < 2) branch(model);
    } else if (!model->depth) {
        MUST(!pthread_create(&thread, NULL, check_from_thread, model) && !pthread_join(thread, NULL));
    }
}

/* Faults from all threads at once with no system calls in between, so that the pager turns on spin-waiting. */
static void storm(Model *model) {
    pthread_barrier_wait(&together);
    for (long i = 0; i < 8 * steps; i++) {
        Region *region = &model->regions[below(model, REGIONS)];
        int index = below(model, region->count);
        if (below(model, 4)) check(region, index, "in a storm");
        else rewrite(model, region, index);
    }
}

static void *drive(void *argument) {
    Model *model = argument;
    MUST(!pipe(model->pipe));
    for (int i = 0; i < REGIONS; i++) renew(model, &model->regions[i]);
    for (long i = 0; i < steps; i++) step(model);
    storm(model);
    check_all(model, "at the end");
    return NULL;
}

int main(int count, char **arguments) {
    MUST(count == 5);
    int threads = atoi(arguments[2]), file = open(arguments[4], O_RDWR | O_CREAT | O_DIRECT, 0600);
    pthread_t ids[threads];
    MUST(file >= 0 && !pthread_barrier_init(&together, NULL, threads));
    steps = atol(arguments[3]);
    for (int i = 0; i < threads; i++) {
        Model *model = calloc(1, sizeof *model);
        model->random = mix(mix(atol(arguments[1])) + i), model->file = file, model->offset = (off_t)i * RUN_MAX * PAGE;
        MUST(!pthread_create(&ids[i], NULL, drive, model));
    }
    for (int i = 0; i < threads; i++) MUST(!pthread_join(ids[i], NULL));
    puts("right");
    return 0;
}
