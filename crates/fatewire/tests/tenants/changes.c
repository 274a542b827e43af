/* Each scene changes or touches memory in a way that userfaultfd misreports or omits. Usage: changes NAME [FILE]
 * Each is written for 4 MiB of local memory, and prints "right" if the program saw only its own latest data. */
#include "check.h"
#include "advise.h"
#include <linux/sched.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/utsname.h>

enum { LARGE = 32 * MIB, PAGES = 256, BYTES = PAGES * PAGE, GUARD_INSTALL = 102, GUARD_REMOVE = 103, CALL_MSEAL = 462 };

static const char *file_name;

/* Linux has them from 6.13. The release is asked, since a pager that refused them would fail any trial as well. */
static int has_guard_pages(void) {
    struct utsname system;
    MUST(!uname(&system));
    return strverscmp(system.release, "6.13") >= 0;
}

static char *fill(char *memory, size_t pages) {
    for (size_t i = 0; i < pages; i++) stamp(memory + i * PAGE, i + 1);
    return memory;
}

static void verify(const char *memory, size_t from, size_t to, const char *when) {
    for (size_t i = from; i < to; i++) expect(memory + i * PAGE, i + 1, when);
}

static void apply_pressure(void) { MUST(!munmap(fill(map(LARGE, 0), LARGE / PAGE), LARGE)); }

static void *push_for_ever(void *unused) {
    for (;;) apply_pressure();
    return unused;
}

static void start_pushing(void) {
    pthread_t thread;
    MUST(!pthread_create(&thread, NULL, push_for_ever, NULL));
}

static int is_local(void *address) {
    unsigned char state;
    MUST(!mincore(address, PAGE, &state));
    return state & 1;
}

/* Applies memory pressure until the page at `address` has been evicted. */
static char *force_out(char *address) {
    for (int attempt = 0; is_local(address); attempt++) MUST(attempt < 50), apply_pressure();
    return address;
}

/* Sets RLIMIT_AS so that the address space can grow by at most `bytes`. */
static void limit_growth(size_t bytes) {
    char text[64] = "";
    int file = open("/proc/self/statm", O_RDONLY);
    MUST(read(file, text, sizeof text - 1) > 0 && !close(file));
    MUST(!setrlimit(RLIMIT_AS, &(struct rlimit){atol(text) * PAGE + bytes, RLIM_INFINITY}));
}

static void a_refused_replacement_leaves_the_old_pages(void) {
    int file = memfd_create("replacement", 0), segment = shmget(IPC_PRIVATE, 512 * MIB, 0600);
    MUST(shmat(segment, NULL, 0) != MAP_FAILED && !shmctl(segment, IPC_RMID, NULL));
    /* Each replacement covers the pages and some of the hole beneath them. */
    char *memory = fill(map(1024 * MIB, 0) + 1024 * MIB - BYTES, PAGES);
    MUST(!munmap(memory + BYTES - 1024 * MIB, 1024 * MIB - BYTES));
    for (int route = 0; route < 3; route++) {
        force_out(memory);
        limit_growth(0);
        void *result = route == 0   ? mmap(memory - 64 * MIB, 64 * MIB + BYTES, RW, ANON | MAP_FIXED, -1, 0)
                       : route == 1 ? mmap(memory - 64 * MIB, 64 * MIB + BYTES, RW, MAP_SHARED | MAP_FIXED, file, 0)
                                    : shmat(segment, memory + BYTES - 512 * MIB, SHM_REMAP);
        MUST(result == MAP_FAILED && errno == ENOMEM);
        MUST(!setrlimit(RLIMIT_AS, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY}));
        verify(memory, 0, PAGES, "after a refused replacement");
    }
}

static void an_unmapping_that_meets_a_seal_leaves_every_page(void) {
    char *memory = fill(map(BYTES, 0), PAGES);
    if (syscall(CALL_MSEAL, memory + BYTES - PAGE, PAGE, 0)) return MUST(errno == ENOSYS);
    force_out(memory);
    MUST(munmap(memory, BYTES) && errno == EPERM);
    MUST(mremap(map(BYTES, 0), BYTES, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, memory) == MAP_FAILED);
    verify(memory, 0, PAGES, "after a refused unmapping");
}

static void a_child_cannot_escape_the_tracer(void) {
    char *memory = force_out(fill(map(BYTES, 0), PAGES));
    struct clone_args arguments = {.flags = CLONE_UNTRACED, .exit_signal = SIGCHLD};
    pid_t child = syscall(SYS_clone3, &arguments, sizeof arguments);
    if (child < 0 && errno == ENOSYS) child = syscall(SYS_clone, CLONE_UNTRACED | SIGCHLD, 0, 0, 0, 0);
    if (!child) verify(memory, 0, PAGES, "in an untraced child"), map(MIB, 0), _exit(0);
    reap(child);
}

/* Gives the advice by each route, each in a new process, because the pager watches a process more closely
 * afterwards. */
static void by_every_route(int advice, void (*check)(char *memory, int applied)) {
    for (int route = 0; route < ROUTES; route++) {
        pid_t child = fork();
        if (!child) {
            char *memory = force_out(fill(map(BYTES, 0), PAGES));
            int applied = !advise_by(route, memory, BYTES / 2, advice);
            MUST(applied || errno == EINVAL || (route == BY_RING && errno == EACCES));
            MUST(applied || route != BY_MADVISE || (advice == GUARD_INSTALL && !has_guard_pages()));
            check(memory, applied);
            verify(memory, PAGES / 2, PAGES, "beside advice");
            _exit(0);
        }
        reap(child);
    }
}

static void expect_first_half(char *memory, int zeros) {
    for (int i = 0; i < PAGES / 2; i++) expect(memory + i * PAGE, zeros ? 0 : i + 1, "after advice");
}

static void expect_in_child(char *memory, int applied) {
    pid_t child = fork();
    if (!child) expect_first_half(memory, applied), _exit(0);
    reap(child);
    expect_first_half(memory, 0);
}

static void a_wipe_by_any_route_hides_remote_pages(void) { by_every_route(MADV_WIPEONFORK, expect_in_child); }

static void a_wipe_hides_remote_pages_of_a_process_that_forbids_inspection(void) {
    char *memory = force_out(fill(map(BYTES, 0), PAGES));
    MUST(!madvise(memory, BYTES / 2, MADV_WIPEONFORK) && !prctl(PR_SET_DUMPABLE, 0));
    expect_in_child(memory, 1);
}

/* The kernel reads only the lower half of a call's number. */
static void a_call_counts_whatever_the_upper_half_of_its_number(void) {
    char *memory = force_out(fill(map(BYTES, 0), PAGES));
    MUST(!syscall(1L << 32 | SYS_madvise, memory, BYTES / 2, MADV_WIPEONFORK));
    expect_in_child(memory, 1);
}

static void a_discard_by_any_route_reaches_remote_pages(void) { by_every_route(MADV_DONTNEED, expect_first_half); }

static void a_discard_is_followed_as_far_as_it_gets(void) {
    char *memory = fill(map(BYTES, 0), PAGES), *middle = memory + BYTES / 2;
    MUST(!mlock(middle, PAGE) && madvise(force_out(memory) + 1, BYTES / 2, MADV_DONTNEED) && errno == EINVAL);
    expect_first_half(memory, 0);
    MUST(madvise(force_out(memory), BYTES, MADV_DONTNEED) && errno == EINVAL);
    expect_first_half(memory, 1);
    verify(memory, PAGES / 2, PAGES, "past a refused discard");
    /* With a hole in the range the call fails with ENOMEM, but it still discards the pages on both sides. */
    force_out(fill(memory, PAGES));
    MUST(!munmap(middle, PAGE) && madvise(memory, BYTES, MADV_DONTNEED) && errno == ENOMEM);
    for (int i = 0; i < PAGES; i += 1 + (i == PAGES / 2 - 1)) expect(memory + i * PAGE, 0, "beside a hole");
}

static void a_vector_of_discards_is_followed_as_far_as_it_gets(void) {
    char *memory = fill(map(BYTES, 0), PAGES);
    MUST(!mlock(memory + 40 * PAGE, PAGE));
    struct iovec ranges[] = {{force_out(memory), 10 * PAGE}, {memory + 30 * PAGE, 20 * PAGE}, {memory + 60 * PAGE, PAGE}};
    long done = syscall(SYS_process_madvise, syscall(SYS_pidfd_open, getpid(), 0), ranges, 3, MADV_DONTNEED, 0);
    MUST(done == 10 * PAGE || (done < 0 && errno == EINVAL));
    for (int i = 0; i < PAGES; i++)
        expect(memory + i * PAGE, done > 0 && (i < 10 || (i >= 30 && i < 40)) ? 0 : i + 1, "after a vector of discards");
}

static void expect_guards(char *memory, int applied) {
    /* A downward stream of reads makes the pager read ahead into the guards. */
    for (int i = PAGES; i-- > PAGES / 2;) expect(memory + i * PAGE, i + 1, "above guards");
    int ends[2];
    MUST(!pipe(ends));
    for (int i = 0; applied && i < PAGES / 2; i++) MUST(write(ends[1], memory + i * PAGE, 1) < 0 && errno == EFAULT);
    MUST(!applied || !madvise(memory, BYTES / 2, GUARD_REMOVE));
    expect_first_half(memory, applied);
}

static void guard_pages_stay_guards_and_lose_their_contents(void) { by_every_route(GUARD_INSTALL, expect_guards); }

static void guards_are_followed_when_the_call_fails_halfway(void) {
    char *memory = force_out(fill(map(BYTES, 0), PAGES));
    if (!has_guard_pages()) return;
    MUST(!mlock(memory + BYTES / 2, PAGE) && madvise(memory, BYTES, GUARD_INSTALL) && errno == EINVAL);
    expect_guards(memory, 1);
    verify(memory, PAGES / 2, PAGES, "past a refused guard");
}

static void a_write_after_a_lazy_free_by_any_route_is_kept(void) {
    char *memory = map(BYTES, 0);
    start_pushing();
    for (uint64_t round = 1; round < 600; round++) {
        MUST(!madvise(memory, BYTES, MADV_DONTNEED));
        fill(memory, PAGES);
        usleep(mix(round) % 4000);
        advise_by(round % ROUTES, memory, BYTES, MADV_FREE);
        for (int i = 0; i < PAGES; i++) *(volatile uint64_t *)(memory + i * PAGE) = round;
        usleep(500);
        for (int i = 0; i < PAGES; i++) MUST(*(volatile uint64_t *)(memory + i * PAGE) == round);
    }
}

static void *use_rings(void *unused) {
    static const unsigned flags[] = {0, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN, IORING_SETUP_R_DISABLED};
    for (int i = 0; i < 3; i++) {
        Ring ring = open_ring(flags[i]);
        MUST(ring.parameters.flags == flags[i]);
        if (flags[i] & IORING_SETUP_R_DISABLED)
            MUST(!syscall(SYS_io_uring_register, ring.fd, IORING_REGISTER_ENABLE_RINGS, NULL, 0));
        MUST(!ask_ring(&ring, (struct io_uring_sqe){.opcode = IORING_OP_NOP, .flags = IOSQE_ASYNC}));
        MUST(ask_ring(&ring, (struct io_uring_sqe){.opcode = IORING_OP_MADVISE}) == -EACCES);
    }
    return unused;
}

static void every_kind_of_ring_works_but_for_advice(void) {
    pthread_t thread;
    MUST(!pthread_create(&thread, NULL, use_rings, NULL) && !pthread_join(thread, NULL));
    MUST(syscall(SYS_io_uring_setup, 1, NULL) < 0 && errno == EFAULT);
    MUST(syscall(SYS_io_uring_setup, 0, map(PAGE, 0)) < 0 && errno == EINVAL);
    MUST(syscall(SYS_io_uring_setup, 1, map(PAGE, 0)) >= 0);
}

static void a_mapping_that_grew_downwards_moves_and_grows_again(void) {
    char *elsewhere = map(BYTES, 0), *top = map(16 * MIB, 0) + 16 * MIB, *bottom = top - 4 * BYTES;
    MUST(!munmap(top - 16 * MIB, 16 * MIB));
    MUST(mmap(top - PAGE, PAGE, RW, ANON | MAP_FIXED | MAP_GROWSDOWN, -1, 0) == top - PAGE);
    for (int i = 4 * PAGES; i-- > 0;) stamp(bottom + i * PAGE, i + 1);
    for (int attempt = 0; attempt < 12 && is_local(bottom); attempt++) apply_pressure();
    char *moved = mremap(bottom, BYTES, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, elsewhere);
    MUST(moved != MAP_FAILED);
    verify(moved, 0, PAGES, "after a stack moved");
    MUST(!munmap(bottom + BYTES, BYTES));
    for (int i = 2 * PAGES; i-- > PAGES;) expect(bottom + i * PAGE, 0, "where a stack grew again");
    verify(bottom, 2 * PAGES, 4 * PAGES, "in the rest of a stack");
}

static void *discard_first_half(void *memory) { return MUST(!madvise(memory, BYTES / 2, MADV_DONTNEED)), NULL; }

static void a_discard_counts_while_another_thread_resizes(void) {
    for (int round = 0; round < 8; round++) {
        char *memory = force_out(fill(map(2 * BYTES, 0), PAGES));
        pthread_t thread;
        MUST(!pthread_create(&thread, NULL, discard_first_half, memory));
        while (pthread_tryjoin_np(thread, NULL)) MUST(mremap(memory, 2 * BYTES, 2 * BYTES, 0) == memory);
        expect_first_half(memory, 1);
        verify(memory, PAGES / 2, PAGES, "beside a discard");
    }
}

static void *resize_for_ever(void *buffer) {
    for (size_t round = 0;; round++) MUST(buffer = realloc(buffer, (1 + round % 8) * MIB));
    return NULL;
}

static void an_exec_survives_a_thread_that_dies_in_mremap(void) {
    for (int round = 0; round < 40; round++) {
        pid_t child = fork();
        if (!child) {
            pthread_t thread;
            MUST(!pthread_create(&thread, NULL, resize_for_ever, NULL));
            usleep(2000);
            execlp("true", "true", NULL);
            _exit(127);
        }
        reap(child);
    }
}

static void the_memory_file_reaches_fresh_and_remote_pages(void) {
    static const unsigned char returns_42[] = {0xB8, 42, 0, 0, 0, 0xC3};
    int file = open("/proc/self/mem", O_RDWR);
    char *code = mmap(NULL, BYTES, PROT_READ | PROT_EXEC, ANON, -1, 0), *data = force_out(fill(map(BYTES, 0), PAGES));
    for (char *page = code; page < code + BYTES; page += 8 * PAGE) {
        MUST(pwrite(file, returns_42, sizeof returns_42, (off_t)page) == sizeof returns_42);
        MUST(((int (*)(void))page)() == 42);
    }
    char *copy = map(BYTES, 0);
    MUST(pread(file, copy, BYTES, (off_t)data) == BYTES);
    verify(copy, 0, PAGES, "through the memory file");
    MUST(lseek(file, (off_t)force_out(data), SEEK_SET) == (off_t)data && read(file, copy + PAGE, PAGE) == PAGE);
    expect(copy + PAGE, 1, "after a seek in the memory file");
    MUST(((int (*)(void))force_out(code))() == 42);
}

static void direct_reads_land_in_the_programs_pages(void) {
    enum { COUNT = 1024 };
    char *source = fill(mmap(NULL, COUNT * PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0), COUNT), *target = map(COUNT * PAGE, 0);
    start_pushing();
    int file = open(file_name, O_RDWR | O_CREAT | O_DIRECT, 0600);
    MUST(pwrite(file, source, COUNT * PAGE, 0) == COUNT * PAGE);
    for (int round = 0; round < 20; round++) {
        memset(target, 0x55, COUNT * PAGE);
        MUST(pread(file, target, COUNT * PAGE, 0) == COUNT * PAGE);
        verify(target, 0, COUNT, "after a direct read");
    }
    /* On any file system, eviction must resume once the file is closed. */
    MUST(!close(file));
    for (double end = micros() + 120e6; is_local(target); usleep(10000)) MUST(micros() < end);
}

/* What a helper that shares this process's memory does until it is killed. */
static struct { char *at[2]; volatile int calls; } sharer;

static int discard_for_ever(void *unused) {
    for (;; sharer.calls++) madvise(sharer.at[0], BYTES, MADV_DONTNEED);
    return !unused;
}

static int move_for_ever(void *unused) {
    for (int from = 0;; from = !from, sharer.calls++) mremap(sharer.at[from], BYTES, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, sharer.at[!from]);
    return !unused;
}

static int fail_to_grow_for_ever(void *unused) {
    for (;; sharer.calls++) mremap(sharer.at[0], BYTES, 2 * BYTES, 0);
    return !unused;
}

/* Kills a helper at a varying moment of its calls on two blocks. The first block has contents, of which some are remote. */
static void kill_a_sharer(int (*work)(void *), int round) {
    static char stack[16 * PAGE];
    if (!sharer.at[0]) sharer.at[0] = map(3 * BYTES, 0), sharer.at[1] = sharer.at[0] + 2 * BYTES;
    MUST(!madvise(sharer.at[0], 3 * BYTES, MADV_DONTNEED));
    fill(sharer.at[0], PAGES);
    if (round % 2) MUST(!munmap(fill(map(6 * MIB, 0), 6 * MIB / PAGE), 6 * MIB)), verify(sharer.at[0], 0, PAGES / 4, "before the helper");
    sharer.calls = 0;
    pid_t helper = clone(work, stack + sizeof stack, CLONE_VM | SIGCHLD, NULL);
    for (double end = micros() + mix(round) % 1000; micros() < end || (round % 4 > 1 && !sharer.calls);) sched_yield();
    MUST(helper > 0 && !kill(helper, SIGKILL) && waitpid(helper, NULL, 0) == helper);
    MUST(!munmap(fill(map(6 * MIB, 0), 6 * MIB / PAGE), 6 * MIB));
}

static void a_call_of_a_killed_sharer_happens_wholly_or_not_at_all(void) {
    for (int round = 0; round < 24; round++) {
        kill_a_sharer(fail_to_grow_for_ever, round);
        verify(sharer.at[0], 0, PAGES, "after a growth that failed");
        kill_a_sharer(move_for_ever, round);
        int holder = !*(volatile uint64_t *)sharer.at[0];
        verify(sharer.at[holder], 0, PAGES, "after a move");
        for (int page = 0; page < PAGES; page++) expect(sharer.at[!holder] + page * PAGE, 0, "after a move away");
        kill_a_sharer(discard_for_ever, round);
        uint64_t is_kept = *(volatile uint64_t *)sharer.at[0];
        for (int page = 0; page < PAGES; page++) expect(sharer.at[0] + page * PAGE, is_kept * (page + 1), "after a discard");
    }
}

static void *read_both_blocks(void *stop) {
    for (int page = 0; !*(volatile int *)stop; page = (page + 37) % PAGES)
        for (int block = 0; block < 2; block++) (void)*(volatile char *)(sharer.at[block] + page * PAGE);
    return NULL;
}

/* A kill withdraws the event of a move, and the kernel then allows fills although the pager has not heard of the move. */
static void faults_beside_the_move_of_a_killed_sharer_get_the_right_pages(void) {
    static char stack[16 * PAGE];
    sharer.at[0] = map(3 * BYTES, 0), sharer.at[1] = sharer.at[0] + 2 * BYTES;
    for (int round = 0; round < 60; round++) {
        MUST(!madvise(sharer.at[0], 3 * BYTES, MADV_DONTNEED));
        fill(sharer.at[0], PAGES);
        MUST(!munmap(fill(map(6 * MIB, 0), 6 * MIB / PAGE), 6 * MIB));
        volatile int stop = sharer.calls = 0;
        pid_t helper = clone(move_for_ever, stack + sizeof stack, CLONE_VM | SIGCHLD, NULL);
        MUST(helper > 0);
        while (!sharer.calls) sched_yield();
        pthread_t readers[3];
        for (int i = 0; i < 3; i++) MUST(!pthread_create(&readers[i], NULL, read_both_blocks, (void *)&stop));
        usleep(mix(round) % 500);
        MUST(!kill(helper, SIGKILL) && waitpid(helper, NULL, 0) == helper);
        stop = 1;
        for (int i = 0; i < 3; i++) MUST(!pthread_join(readers[i], NULL));
        int holder = !*(volatile uint64_t *)sharer.at[0];
        verify(sharer.at[holder], 0, PAGES, "after a move");
        for (int page = 0; page < PAGES; page++) expect(sharer.at[!holder] + page * PAGE, 0, "after a move away");
    }
}

/* Drops a local page behind the pager's back, with the sixth argument that marks the calls of the pager's own code.
 * The gate ignores that mark in `madvise`. It does not watch the other call, which only recent kernels accept. */
static void a_page_vanishes(void) {
    char *page = fill(map(LARGE, 0), 1);
    long self = syscall(SYS_pidfd_open, getpid(), 0), mark = 0xFA7E57AB;
    MUST(syscall(SYS_process_madvise, self, &(struct iovec){page, PAGE}, 1, MADV_DONTNEED, 0, mark) == PAGE ||
         !syscall(SYS_madvise, page, PAGE, MADV_DONTNEED, 0, 0, mark));
    expect(page, 1, "after it vanished");
}

static const struct scene scenes[] = {
    SCENE(a_refused_replacement_leaves_the_old_pages), SCENE(an_unmapping_that_meets_a_seal_leaves_every_page),
    SCENE(a_child_cannot_escape_the_tracer), SCENE(a_wipe_by_any_route_hides_remote_pages),
    SCENE(a_discard_by_any_route_reaches_remote_pages), SCENE(guard_pages_stay_guards_and_lose_their_contents),
    SCENE(a_discard_is_followed_as_far_as_it_gets), SCENE(a_vector_of_discards_is_followed_as_far_as_it_gets),
    SCENE(guards_are_followed_when_the_call_fails_halfway), SCENE(a_write_after_a_lazy_free_by_any_route_is_kept),
    SCENE(every_kind_of_ring_works_but_for_advice), SCENE(a_mapping_that_grew_downwards_moves_and_grows_again),
    SCENE(a_discard_counts_while_another_thread_resizes), SCENE(an_exec_survives_a_thread_that_dies_in_mremap),
    SCENE(a_wipe_hides_remote_pages_of_a_process_that_forbids_inspection),
    SCENE(a_call_counts_whatever_the_upper_half_of_its_number),
    SCENE(the_memory_file_reaches_fresh_and_remote_pages), SCENE(direct_reads_land_in_the_programs_pages),
    {NULL, NULL}, SCENE(a_call_of_a_killed_sharer_happens_wholly_or_not_at_all), SCENE(a_page_vanishes),
    SCENE(faults_beside_the_move_of_a_killed_sharer_get_the_right_pages),
};

int main(int count, char **arguments) {
    file_name = arguments[count - 1];
    if (PLAY(scenes, arguments[1])) puts("right");
}
