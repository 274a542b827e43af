/* Scenes for processes that are small at first. Each is played with 16 MiB local, of which small processes share two.
 * With no argument this lists the scenes. */
#include "check.h"

#include "advise.h"
#include <sys/resource.h>

enum { CAP = 16 * MIB, PIECE = 64 << 10 };

static int is_attached(pid_t process) {
    char line[512];
    int found = 0;
    sprintf(line, "/proc/%d/maps", process);
    FILE *maps = fopen(line, "r");
    MUST(maps);
    while (fgets(line, sizeof line, maps)) found |= strstr(line, "---s") && strstr(line, "[io_uring]");
    return fclose(maps), found;
}

static char *fill(char *memory, size_t bytes) {
    for (size_t at = 0; at < bytes; at += PAGE) stamp(memory + at, mix(at + 1));
    return memory;
}

static void verify(char *memory, size_t bytes) {
    for (size_t at = 0; at < bytes; at += PAGE) expect(memory + at, mix(at + 1), "verify");
}

static size_t local_bytes(char *memory, size_t bytes) {
    size_t local = 0;
    for (unsigned char present; bytes; bytes -= PAGE, memory += PAGE) MUST(!mincore(memory, PAGE, &present)), local += present & 1;
    return local * PAGE;
}

/* Applies memory pressure until these pages have been evicted, and then checks them. */
static void expect_paged(char *memory, size_t bytes) {
    char *large = map(2 * CAP, 0);
    for (int pass = 0; local_bytes(memory, bytes); pass++) MUST(pass < 100), fill(large, 2 * CAP);
    verify(memory, bytes);
    MUST(!munmap(large, 2 * CAP));
}

static char *grow_heap(size_t bytes) {
    sbrk(-(uintptr_t)sbrk(0) % PAGE);
    char *start = sbrk(bytes);
    MUST(start != (char *)-1);
    return start;
}

static _Alignas(PAGE) char zeroed[PIECE + PAGE];

static void what_was_touched_while_small_is_paged_later(void) {
    char *pieces[] = {map(PIECE, 0), map(PIECE, MAP_POPULATE), map(PIECE, 0), grow_heap(PIECE), zeroed + PAGE, map(PAGE, 0)};
    MUST((pieces[5] = mremap(pieces[5], PAGE, PIECE, MREMAP_MAYMOVE)) != MAP_FAILED);
    for (int i = 0; i < 6; i++) fill(pieces[i], PIECE);
    MUST(!mprotect(pieces[2], PIECE, PROT_READ));
    char *untouched = map(PIECE, 0), *discarded = fill(map(PIECE, 0), PIECE);
    MUST(!madvise(discarded, PIECE, MADV_DONTNEED) && !is_attached(getpid()));
    for (int i = 0; i < 6; i++) expect_paged(pieces[i], PIECE);
    expect(untouched, 0, "untouched"), expect(discarded, 0, "discarded");
    expect_paged(fill(grow_heap(PIECE), PIECE), PIECE);
    verify(pieces[3], PIECE);
}

static void expect_capped(char *memory) {
    verify(memory, 2 * CAP);
    MUST(local_bytes(memory, 2 * CAP) <= CAP + CAP / 8);
}

static void a_heap_that_grows_in_steps_is_capped(void) {
    char *heap = grow_heap(PIECE);
    for (size_t at = PIECE; at < 2 * CAP; at += PIECE) *grow_heap(PIECE) = 1;
    expect_capped(fill(heap, 2 * CAP));
}

static void a_mapping_that_grows_in_steps_is_capped(void) {
    char *memory = map(PIECE, 0);
    for (size_t bytes = PIECE; bytes < 2 * CAP; bytes += PIECE) {
        MUST((memory = mremap(memory, bytes, bytes + PIECE, MREMAP_MAYMOVE)) != MAP_FAILED);
        memory[bytes] = 1;
    }
    expect_capped(fill(memory, 2 * CAP));
}

static void a_reservation_that_is_made_writable_is_capped(void) {
    char *memory = mmap(NULL, 2 * CAP, PROT_NONE, ANON, -1, 0);
    MUST(memory != MAP_FAILED && !mprotect(memory, 2 * CAP, RW));
    expect_capped(fill(memory, 2 * CAP));
}

static void many_small_processes_are_capped_together(void) {
    enum { CHILDREN = 96, EACH = 512 << 10 };
    int ready[2], release[2];
    size_t *local = mmap(NULL, PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    char byte;
    MUST(!pipe(ready) && !pipe(release));
    for (int i = 0; i < CHILDREN; i++) {
        if (fork() == 0) {
            char *memory = fill(map(EACH, 0), EACH);
            MUST(write(ready[1], "", 1) == 1 && !close(release[1]) && !read(release[0], &byte, 1));
            __atomic_add_fetch(local, local_bytes(memory, EACH), __ATOMIC_RELAXED);
            _exit(0);
        }
        MUST(read(ready[0], &byte, 1) == 1);
    }
    close(release[1]);
    for (int i = 0, status; i < CHILDREN; i++) MUST(wait(&status) > 0 && !status);
    MUST(*local <= CAP + CAP / 8);
}

static void a_child_that_grows_leaves_its_parent_small(void) {
    char *memory = fill(map(PIECE, 0), PIECE);
    pid_t child = fork();
    if (child == 0) MUST(!is_attached(getpid())), expect_paged(memory, PIECE), memset(memory, 0, PIECE), _exit(0);
    reap(child);
    MUST(!is_attached(getpid()));
    expect_paged(memory, PIECE);
}

static void a_vfork_child_grows_for_its_parent_too(void) {
    static char *memory;
    pid_t child = vfork();
    if (child == 0) memory = fill(map(2 * CAP, 0), 2 * CAP), _exit(0);
    reap(child);
    expect_capped(memory);
    expect_capped(fill(map(2 * CAP, 0), 2 * CAP));
}

static void *fill_piece(void *memory) { return fill(memory, PIECE); }

static void a_first_thread_is_followed(void) {
    pthread_t thread;
    pthread_attr_t small;
    char *memory = map(PIECE, 0);
    MUST(!pthread_attr_init(&small) && !pthread_attr_setstacksize(&small, 200 << 10) && !is_attached(getpid()));
    MUST(!pthread_create(&thread, &small, fill_piece, memory) && !pthread_join(thread, NULL));
    expect_paged(memory, PIECE);
}

static void a_process_grows_with_no_descriptor_free(void) {
    char *memory = fill(map(PIECE, 0), PIECE);
    MUST(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){16, 64}) && !is_attached(getpid()));
    while (dup(0) >= 0) continue;
    expect_paged(memory, PIECE);
    MUST(dup(0) < 0 && errno == EMFILE);
}

static void a_filter_that_asks_for_a_tracer_finds_none(void) {
    filter(500, SYS_getppid, SECCOMP_RET_TRACE);
    MUST(syscall(SYS_getppid) < 0 && errno == ENOSYS);
}

static void is_small(void) { MUST(!is_attached(getpid())); }

static void an_exec_makes_a_large_process_small_again(void) {
    expect_capped(fill(map(2 * CAP, 0), 2 * CAP));
    MUST(is_attached(getpid()) && !execl("/proc/self/exe", "small", "is_small", NULL));
}

static void a_ring_cannot_be_taken_from_another_process(void) {
    int self = syscall(SYS_pidfd_open, getpid(), 0);
    MUST(syscall(SYS_pidfd_getfd, self, 0, 0) >= 0);
    MUST(syscall(SYS_pidfd_getfd, self, open_ring(0).fd, 0) < 0 && errno == EPERM);
}

/* Runs the command with a ring as descriptor 9, and that ring's parameters on standard input. */
static char **words;
static void lend_ring(void) {
    Ring ring = open_ring(0);
    int channel[2];
    MUST(!pipe(channel) && write(channel[1], &ring, sizeof ring) == sizeof ring);
    MUST(dup2(channel[0], 0) == 0 && dup2(ring.fd, 9) == 9 && !execvp(words[2], words + 2));
}

/* The tracer cannot see this discard. If the process were paged, evicted pages would come back with their old
 * contents. */
static void advice_comes_through_an_inherited_ring(void) {
    Ring ring;
    MUST(read(0, &ring, sizeof ring) == sizeof ring);
    ring.queues = mmap(NULL, PAGE, RW, MAP_SHARED, ring.fd = 9, IORING_OFF_SQ_RING);
    ring.request = mmap(NULL, PAGE, RW, MAP_SHARED, ring.fd, IORING_OFF_SQES);
    char *memory = fill(map(2 * CAP, 0), 2 * CAP);
    struct io_uring_sqe advice = {.opcode = IORING_OP_MADVISE, .addr = (uintptr_t)memory, .len = 2 * CAP};
    advice.fadvise_advice = MADV_DONTNEED;
    MUST(!ask_ring(&ring, advice));
    for (size_t at = 0; at < 2 * CAP; at += PAGE) expect(memory + at, 0, "after a discard");
}

static const struct scene scenes[] = {
    SCENE(what_was_touched_while_small_is_paged_later), SCENE(a_heap_that_grows_in_steps_is_capped),
    SCENE(a_mapping_that_grows_in_steps_is_capped), SCENE(a_reservation_that_is_made_writable_is_capped),
    SCENE(many_small_processes_are_capped_together), SCENE(a_child_that_grows_leaves_its_parent_small),
    SCENE(a_vfork_child_grows_for_its_parent_too), SCENE(a_first_thread_is_followed),
    SCENE(a_process_grows_with_no_descriptor_free), SCENE(an_exec_makes_a_large_process_small_again),
    SCENE(a_ring_cannot_be_taken_from_another_process),
    SCENE(a_filter_that_asks_for_a_tracer_finds_none),
    {NULL, NULL},
    SCENE(is_small), SCENE(lend_ring), SCENE(advice_comes_through_an_inherited_ring),
};

int main(int count, char **arguments) {
    (void)count;
    words = arguments;
    PLAY(scenes, arguments[1]);
}
