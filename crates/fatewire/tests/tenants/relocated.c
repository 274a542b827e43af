/* Has a large table that the loader relocates and makes read-only. It must keep its contents. If the test has set
 * PAGED, it must also be evicted. Each scene in `reverting` reads pages that natively go back to the file, and must end a paged task. */
#include "check.h"

enum { ENTRIES = 1 << 18, LARGE = 80 * MIB, CONSTANT = 77, GUARD_INSTALL = 102, GUARD_REMOVE };

/* Each entry holds its own address, and a constant that is in the file. */
typedef const volatile struct { const volatile void *address; long constant; } Entry;
extern Entry table[ENTRIES];
__asm__(".pushsection .data.rel.ro\n.balign 4096\ntable:\n.rept 1 << 18\n.quad ., 77\n.endr\n.popsection");

static void press(void) {
    MUST(!munmap(memset(map(LARGE, 0), 1, LARGE), LARGE));
}

static void evict(Entry *page) {
    unsigned char is_local = 1;
    for (int round = 0; getenv("PAGED") && is_local; round++) MUST(round < 100), press(), MUST(!mincore((void *)page, PAGE, &is_local));
}

static void verify(Entry *at, int is_relocated) {
    for (int i = 0; i < ENTRIES; i++) MUST((at[i].address == &table[i]) == is_relocated && at[i].constant == CONSTANT);
}

static void discard(Entry *at) { MUST(!madvise((void *)at, sizeof table, MADV_DONTNEED)), verify(at, 0); }

static void a_write_faults(void) {
    pid_t child = fork();
    verify(table, 1);
    if (child == 0) prctl(PR_SET_DUMPABLE, 0), *(volatile char *)table = 0, _exit(0);
    int status;
    MUST(waitpid(child, &status, 0) == child && WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
}

static void zeros_that_are_written_stay(void) {
    MUST(!mprotect((void *)table, PAGE, RW));
    stamp((void *)table, 0), evict(table), expect((void *)table, 0, "after zeros were written");
    MUST(madvise((void *)table, PAGE, MADV_FREE) == -1 && errno == EINVAL);
}

static Entry *move_away(void) {
    Entry *moved = mremap((void *)table, sizeof table, sizeof table, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, NULL);
    MUST(moved != MAP_FAILED);
    return verify(moved, 1), moved;
}

static void a_move_keeps_the_contents(void) { move_away(); }

static void a_discard_leaves_the_other_pages(void) {
    MUST(!madvise((void *)table, PAGE, MADV_DONTNEED));
    for (int i = PAGE / sizeof *table; i < ENTRIES; i++) MUST(table[i].address == &table[i]);
}

static void a_discard(void) { discard(table); }
static void a_discard_after_a_move(void) { discard(move_away()); }
static void what_a_move_leaves(void) { move_away(), verify(table, 0); }

static void a_growth(void) {
    char *room = map(sizeof table, 0);
    MUST(mremap((void *)table, PAGE, sizeof table, MREMAP_MAYMOVE | MREMAP_FIXED, room) == room);
    MUST(((Entry *)room)->address == table && ((Entry *)room)[ENTRIES - 1].constant == CONSTANT);
}

static void a_growth_in_place(void) {
    MUST(!munmap((char *)table + PAGE, sizeof table - PAGE) && mremap((void *)table, PAGE, sizeof table, 0) == table);
    MUST(table[ENTRIES - 1].constant == CONSTANT);
}

/* A kernel that has no guards for such a mapping discards instead. */
static void a_guard(void) {
    if (madvise((void *)table, sizeof table, GUARD_INSTALL)) discard(table);
    else MUST(!madvise((void *)table, sizeof table, GUARD_REMOVE)), verify(table, 0);
}

static void *read_for_ever(void *unused) {
    for (int i = 0;; i = (i + 257) % 2048) MUST(table[i].constant == CONSTANT);
    return unused;
}

static void a_reader_beside_discards(void) {
    pthread_t reader;
    MUST(!pthread_create(&reader, NULL, read_for_ever, NULL));
    for (int round = 0; round < 300; round++) MUST(!madvise((void *)table, 8 * PAGE, MADV_DONTNEED));
    MUST(table[0].constant == CONSTANT);
}

static const struct scene reverting[] = {
    SCENE(a_discard), SCENE(a_discard_after_a_move), SCENE(what_a_move_leaves), SCENE(a_growth), SCENE(a_growth_in_place),
    SCENE(a_guard), SCENE(a_reader_beside_discards),
};

int main(int count, char **arguments) {
    void (*scenes[])(void) = {a_write_faults, zeros_that_are_written_stay, a_move_keeps_the_contents, a_discard_leaves_the_other_pages};
    if (count > 1 && !strcmp(arguments[1], "list")) return PLAY(reverting, NULL);
    press(), evict(table);
    if (count > 1) return PLAY(reverting, arguments[1]), puts("right"), 0;
    for (size_t i = 0; i < sizeof scenes / sizeof *scenes; i++) {
        pid_t child = fork();
        if (child == 0) scenes[i](), _exit(0);
        reap(child);
    }
    long words[2];
    MUST(pread(open("/proc/self/mem", O_RDONLY), words, sizeof words, (off_t)table) == sizeof words && words[0] == (long)table);
    verify(table, 1);
    puts("right");
}
