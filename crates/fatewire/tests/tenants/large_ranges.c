/* large_ranges SEED THREADS STEPS: makes random memory calls on ranges that cover many chunks of the page table, forks
 * children that run on beside their parents, and checks every page against a model. */
#include "check.h"

enum { REGIONS = 3, PAGES_MAX = 12 * 512 };

typedef struct {
    char *base;
    int count, wiped;
    uint64_t tag[PAGES_MAX];
} Region;

typedef struct {
    uint64_t random;
    int depth, children;
    pid_t child[3];
    Region r[REGIONS];
} Model;

static int steps;

static uint64_t draw(Model *m) { return mix(++m->random); }

static int below(Model *m, int b) { return draw(m) % b; }

/* Half of these fall on the edge of a chunk. */
static int point(Model *m, int most) {
    int p = below(m, most + 1);
    return below(m, 2) ? p / 512 * 512 : p;
}

static char *at(Region *r, int i) { return r->base + (size_t)i * PAGE; }

/* Reserves room that starts `offset` pages into a chunk. */
static char *place(int count, int offset) {
    size_t all = (size_t)(count + 1024) * PAGE;
    char *p = mmap(0, all, PROT_NONE, ANON, -1, 0);
    MUST(p != MAP_FAILED);
    char *b = (char *)(((uintptr_t)p + 2 * MIB - 1) & -(uintptr_t)(2 * MIB)) + offset * PAGE,
         *e = b + (size_t)count * PAGE;
    if (b > p) munmap(p, b - p);
    munmap(e, p + all - e);
    return b;
}

static void check(Region *r, int a, int b, int step, const char *w) {
    for (int i = a; i < b; i += step) expect(at(r, i), r->tag[i], w);
}

static void put(Model *m, Region *r, int a, int b, int step, int blind) {
    for (int i = a; i < b; i += step) {
        if (!blind) expect(at(r, i), r->tag[i], "write");
        stamp(at(r, i), r->tag[i] = below(m, 64) ? draw(m) : 0);
    }
}

static void zero(Region *r, int a, int b) {
    if (b > a) memset(r->tag + a, 0, 8 * (b - a));
}

static void renew(Model *m, Region *r) {
    if (r->base) MUST(!munmap(r->base, (size_t)r->count * PAGE));
    r->count = 1 + point(m, PAGES_MAX - 1);
    r->wiped = 0;
    if (below(m, 2)) r->count = PAGES_MAX;
    r->base = mmap(place(r->count, below(m, 2) * below(m, 512)), (size_t)r->count * PAGE, RW, ANON | MAP_FIXED, -1, 0);
    zero(r, 0, PAGES_MAX);
    if (below(m, 4)) put(m, r, 0, r->count, 1, 1);
}

static void step(Model *m);

static void finish(Model *m) {
    while (m->children) reap(m->child[--m->children]);
}

static void branch(Model *m) {
    if (m->children == 2 - m->depth) {
        reap(m->child[0]);
        m->child[0] = m->child[--m->children];
    }
    uint64_t seed = draw(m);
    pid_t c = fork();
    MUST(c >= 0);
    if (c) {
        m->child[m->children++] = c;
        return;
    }
    m->random = seed, m->depth++, m->children = 0;
    for (Region *r = m->r; r < m->r + REGIONS; r++)
        if (r->wiped) zero(r, 0, PAGES_MAX);
    int how = below(m, 6);
    if (how == 0) _exit(0);
    if (how == 1) {
        execlp("true", "true", NULL);
        _exit(1);
    }
    if (how == 2) usleep(below(m, 150000));
    for (int i = below(m, 12); i > 0; i--) step(m);
    for (Region *r = m->r; r < m->r + REGIONS; r++) check(r, 0, r->count, 1 + below(m, 40), "child");
    if (below(m, 2)) finish(m);
    _exit(0);
}

static void step(Model *m) {
    Region *r = m->r + below(m, REGIONS), *o = m->r + below(m, REGIONS);
    int a = point(m, r->count), b = point(m, r->count), c = below(m, 100);
    if (a > b) {
        int t = a;
        a = b;
        b = t;
    }
    if (!below(m, 4)) a = 0, b = r->count;
    size_t bytes = (size_t)(b - a) * PAGE;
    if (c < 8)
        put(m, r, a, b, 1, below(m, 2));
    else if (c < 20)
        put(m, r, a, b, 1 + below(m, 700), 0);
    else if (c < 26)
        check(r, a, b, 1, "scan");
    else if (c < 48)
        for (int i = below(m, 100); i >= 0; i--) {
            int p = below(m, r->count);
            check(r, p, p + 1, 1, "scatter");
        }
    else if (c < 56) {
        MUST(!madvise(at(r, a), bytes, MADV_DONTNEED));
        zero(r, a, b);
        check(r, a, b, 97, "discarded");
    } else if (c < 60)
        renew(m, r);
    else if (c < 62) {
        if (!bytes || r->wiped) return;
        MUST(mmap(at(r, a), bytes, RW, ANON | MAP_FIXED, -1, 0) == at(r, a));
        zero(r, a, b);
    } else if (c < 74) {
        int count = below(m, 2) ? r->count : 1 + point(m, PAGES_MAX - 1), same = (uintptr_t)r->base / PAGE % 512,
            keep = count == r->count && below(m, 2);
        char *t = place(count, below(m, 4) ? same : below(m, 512));
        if (below(m, 3) == 0) {
            mmap(t, (size_t)count * PAGE, RW, ANON | MAP_FIXED, -1, 0);
            for (int i = 0; i < count; i += 3) stamp(t + (size_t)i * PAGE, 7);
        }
        if (count != r->count) {
            char *p = mremap(r->base, (size_t)r->count * PAGE, (size_t)count * PAGE, MREMAP_MAYMOVE);
            munmap(t, (size_t)count * PAGE);
            if (p == MAP_FAILED) {
                MUST(errno == EFAULT);
                return;
            }
            zero(r, r->count, count), r->base = p, r->count = count;
            return;
        }
        MUST(mremap(r->base, (size_t)count * PAGE, (size_t)count * PAGE,
                    MREMAP_MAYMOVE | MREMAP_FIXED | (keep ? MREMAP_DONTUNMAP : 0), t) == t);
        if (keep) {
            for (int i = 0; i < count; i += 301) expect(at(r, i), 0, "behind");
            MUST(!munmap(r->base, (size_t)count * PAGE));
        }
        r->base = t;
    } else if (c < 80) { /* a piece of one region over a piece of another */
        int to = ((uintptr_t)at(r, a) - (uintptr_t)o->base) / PAGE % 512 + 512 * below(m, 4), n = b - a;
        if (o == r || r->wiped || o->wiped) return;
        if (to + n > o->count) n = o->count - to;
        if (n <= 0) return;
        MUST(mremap(at(r, a), (size_t)n * PAGE, (size_t)n * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP,
                    at(o, to)) == at(o, to));
        memcpy(o->tag + to, r->tag + a, 8 * n);
        zero(r, a, a + n);
    } else if (c < 82) {
        r->wiped = !below(m, 3);
        MUST(!madvise(r->base, (size_t)r->count * PAGE, r->wiped ? MADV_WIPEONFORK : MADV_KEEPONFORK));
    } else if (c < 84) {
        MUST(!mprotect(at(r, a), bytes, PROT_READ));
        check(r, a, b, 31, "read-only");
        MUST(!mprotect(at(r, a), bytes, RW));
    } else if (c < 86) {
        if (!below(m, 3)) usleep(below(m, m->depth ? 30000 : 150000));
    } else if (m->depth < 2)
        branch(m);
}

static void *drive(void *p) {
    Model *m = p;
    for (int i = 0; i < REGIONS; i++) renew(m, m->r + i);
    for (int i = 0; i < steps; i++) step(m);
    for (Region *r = m->r; r < m->r + REGIONS; r++) check(r, 0, r->count, 1, "end");
    finish(m);
    return NULL;
}

int main(int argc, char **argv) {
    MUST(argc == 4);
    int threads = atoi(argv[2]);
    pthread_t ids[threads];
    steps = atoi(argv[3]);
    for (int i = 0; i < threads; i++) {
        Model *m = calloc(1, sizeof *m);
        m->random = mix(mix(atol(argv[1])) + i);
        MUST(!pthread_create(ids + i, 0, drive, m));
    }
    for (int i = 0; i < threads; i++) pthread_join(ids[i], 0);
    puts("right");
}
