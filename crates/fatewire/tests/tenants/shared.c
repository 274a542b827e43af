/* One way to reach shared memory. Usage: shared NAME [FILE]
 * Each is written for 4 MiB of local memory, and prints "right" if the program saw only the latest data. */
#include "check.h"
#include <linux/futex.h>
#include <linux/io_uring.h>
#include <sys/file.h>
#include <sys/shm.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/uio.h>

enum { PAGES = 512, BYTES = PAGES * PAGE, LARGE = 16 * MIB, SHARED = MAP_SHARED | MAP_ANONYMOUS };

static const char *program, *file_name;
/* A core dump is read through this. */
uint64_t (*volatile dumped)[WORDS];

static char *share(size_t bytes) {
    char *memory = mmap(NULL, bytes, RW, SHARED, -1, 0);
    MUST(memory != MAP_FAILED);
    return memory;
}

static char *fill(char *memory, size_t pages) {
    for (size_t i = 0; i < pages; i++) stamp(memory + i * PAGE, i + 1);
    return memory;
}

static void verify(const char *memory, size_t from, size_t to, const char *when) {
    for (size_t i = from; i < to; i++) expect(memory + i * PAGE, i + 1, when);
}

static void verify_zeros(const char *memory, size_t from, size_t to, const char *when) {
    for (size_t i = from; i < to; i++) expect(memory + i * PAGE, 0, when);
}

static void push(void) { MUST(!munmap(fill(map(LARGE, 0), LARGE / PAGE), LARGE)); }

static size_t count_local(void *memory, size_t pages) {
    unsigned char states[pages];
    size_t count = 0;
    MUST(!mincore(memory, pages * PAGE, states));
    for (size_t i = 0; i < pages; i++) count += states[i] & 1;
    return count;
}

/* Pushes everything else out, until all of these pages have gone. */
static char *chill(char *memory, size_t pages) {
    for (double end = micros() + 60e6; count_local(memory, pages);) MUST(micros() < end), push();
    return memory;
}

static char *remote(void) { return chill(fill(share(BYTES), PAGES), PAGES); }

static void must_stay_local(char *memory) {
    verify(memory, 0, PAGES, "before pushing");
    for (int i = 0; i < 4; i++) push();
    MUST(count_local(memory, PAGES) == PAGES);
    verify(memory, 0, PAGES, "after pushing");
}

static long futex(void *word, int operation, int value, void *other, int last) {
    return syscall(SYS_futex, word, operation, value, NULL, other, last);
}

static void wait_for_input(void) {
    dprintf(1, "ready\n");
    MUST(getchar() == '\n');
}

static void every_kind_of_anonymous_mapping_is_paged(void) {
    char *populated = mmap(NULL, LARGE, RW, SHARED | MAP_POPULATE, -1, 0), *reserved = mmap(NULL, BYTES, PROT_NONE, SHARED, -1, 0);
    char *device = mmap(NULL, BYTES, RW, MAP_SHARED, open("/dev/zero", O_RDWR), 0);
    MUST(!mprotect(reserved, BYTES, RW));
    char *all[] = {populated, reserved, device};
    for (int i = 0; i < 3; i++) verify_zeros(all[i], 0, PAGES, "at first"), verify(chill(fill(all[i], PAGES), PAGES), 0, PAGES, "later");
}

static void a_child_keeps_what_its_parent_has_unmapped(void) {
    char *memory = remote(), byte;
    int tube[2];
    MUST(!pipe(tube));
    pid_t child = fork();
    if (!child) MUST(read(tube[0], &byte, 1) == 1), verify(chill(memory, PAGES), 0, PAGES, "in the child"), _exit(0);
    MUST(!munmap(memory, BYTES));
    /* The pager looks for unmapped memory ten times a second. */
    for (double end = micros() + 4e5; micros() < end;) verify(remote(), 0, PAGES, "in the parent");
    MUST(write(tube[1], "", 1) == 1);
    reap(child);
}

static void children_that_exec_or_are_killed_leave_it_whole(void) {
    char *memory = remote();
    for (int round = 0; round < 20; round++) {
        pid_t child = fork();
        if (!child && round % 2) verify(memory, round, round + 9, "before an exec"), execl(program, program, "", NULL);
        while (!child) verify(memory, 0, PAGES, "before a kill"), push();
        if (round % 2) reap(child);
        else usleep(round * 500), MUST(!kill(child, SIGKILL) && waitpid(child, NULL, 0) == child);
    }
    verify(memory, 0, PAGES, "afterwards");
}

static void a_removal_is_followed_as_far_as_it_gets(void) {
    char *memory = remote(), *whole = mremap(memory, 0, BYTES, MREMAP_MAYMOVE);
    MUST(!munmap(memory + 10 * PAGE, PAGE) && mmap(memory + 100 * PAGE, PAGE, RW, ANON | MAP_FIXED, -1, 0) != MAP_FAILED);
    MUST(madvise(memory + 1, BYTES, MADV_REMOVE) && errno == EINVAL);
    MUST(madvise(memory + 5 * PAGE, 15 * PAGE, MADV_REMOVE) && errno == ENOMEM);
    MUST(madvise(memory + 50 * PAGE, 100 * PAGE, MADV_REMOVE) && errno == EINVAL);
    struct iovec range = {whole, BYTES};
    MUST(syscall(SYS_process_madvise, syscall(SYS_pidfd_open, getpid(), 0), &range, 1, MADV_REMOVE, 0) < 0 && errno == EINVAL);
    for (size_t i = 0; i < PAGES; i++) {
        int is_removed = (i >= 5 && i < 20 && i != 10) || (i >= 50 && i < 100);
        expect(whole + i * PAGE, is_removed ? 0 : i + 1, "after the removals");
    }
}

static void a_futex_waiter_is_woken_after_any_pressure(void) {
    char *memory = share(BYTES);
    stamp(memory, 7);
    pid_t child = fork();
    if (!child) _exit(futex(memory, FUTEX_WAIT, 7, NULL, 0));
    /* It is moved to a futex in another page, which nothing then keeps local. */
    stamp(memory + 9 * PAGE, 1);
    while (syscall(SYS_futex, memory, FUTEX_CMP_REQUEUE, 0, 1, memory + 9 * PAGE, 7) != 1) usleep(1000);
    MUST(futex(memory + 20 * PAGE, FUTEX_WAKE, 1, NULL, 0) == 0);
    MUST(futex(chill(memory + 9 * PAGE, 1), FUTEX_WAKE, 1, NULL, 0) == 1);
    reap(child);
    /* The kernel would fail a call whose page left at the wrong moment. */
    for (int i = 0; i < 4; i++) push();
    MUST(count_local(memory + 9 * PAGE, 1));
}

static void the_kernel_writes_to_remote_futexes(void) {
    char *memory = chill(fill(share(BYTES), 2), 2);
    int *word = (int *)(memory + PAGE), add = FUTEX_OP(FUTEX_OP_ADD, 5, FUTEX_OP_CMP_EQ, 0);
    MUST(futex(memory, FUTEX_WAKE_OP | FUTEX_PRIVATE_FLAG, 1, word, add) == 0 && *word == 7);
    word = (int *)(memory + 300 * PAGE);
    MUST(futex(word, FUTEX_LOCK_PI, 0, NULL, 0) == 0 && *word == getpid());
}

static void robust_mutexes_in_remote_pages_are_released(void) {
    char *memory = share(BYTES);
    pthread_mutexattr_t kind;
    MUST(!pthread_mutexattr_init(&kind) && !pthread_mutexattr_setpshared(&kind, 1) && !pthread_mutexattr_setrobust(&kind, 1));
    for (int ending = 0; ending < 3; ending++) {
        for (int i = 0; i < 8; i++) MUST(!pthread_mutex_init((void *)(memory + i * 32 * PAGE), &kind));
        pid_t child = fork();
        if (!child) {
            for (int i = 0; i < 8; i++) MUST(!pthread_mutex_lock((void *)(memory + i * 32 * PAGE)));
            chill(memory, PAGES);
            if (ending == 1) raise(SIGKILL);
            if (ending == 2) execl(program, program, "", NULL);
            _exit(0);
        }
        int status;
        MUST(waitpid(child, &status, 0) == child && status == (ending == 1 ? SIGKILL : 0));
        for (int i = 0; i < 8; i++) {
            pthread_mutex_t *mutex = (void *)(memory + i * 32 * PAGE);
            MUST(pthread_mutex_trylock(mutex) == EOWNERDEAD && !pthread_mutex_consistent(mutex) && !pthread_mutex_unlock(mutex));
        }
    }
}

static void the_memory_file_and_other_processes_read_remote_pages(void) {
    char *memory = remote(), copy[8 * PAGE];
    MUST(pread(open("/proc/self/mem", O_RDONLY), copy, sizeof copy, (off_t)memory) == sizeof copy);
    verify(copy, 0, 8, "through the memory file");
    struct iovec here = {memset(copy, 0, sizeof copy), sizeof copy}, there = {chill(memory, PAGES), sizeof copy};
    MUST(process_vm_readv(getpid(), &here, 1, &there, 1, 0) == sizeof copy);
    verify(copy, 0, 8, "through process_vm_readv");
}

static void locked_memory_stays_local(void) {
    char *some = remote(), *all = remote();
    MUST(!mlock(some, BYTES));
    must_stay_local(some);
    verify(chill(all, PAGES), 0, PAGES, "beside locked memory");
    pid_t child = fork();
    if (!child) _exit(mlockall(MCL_CURRENT | MCL_ONFAULT));
    reap(child);
    must_stay_local(all);
}

/* Starts a child that keeps memory short until it is killed. */
static pid_t keep_pushing(void) {
    pid_t child = fork();
    while (!child) push();
    return child;
}

static void end_child(pid_t child) { MUST(!kill(child, SIGKILL) && waitpid(child, NULL, 0) == child); }

/* Each read pins its pages long before the disk writes to them, while they look cold to the pager. */
static void read_directly_into(char *memory) {
    MUST(write(open(file_name, O_WRONLY), fill(map(BYTES, 0), PAGES), BYTES) == BYTES);
    int file = open(file_name, O_RDONLY | O_DIRECT);
    pid_t child = keep_pushing();
    for (int round = 0; round < 50; round++) {
        MUST(pread(file, memset(memory, 1, BYTES), BYTES, 0) == BYTES);
        verify(memory, 0, PAGES, "after a direct read");
    }
    end_child(child);
    verify(chill(memory, PAGES), 0, PAGES, "once the reads have ended");
}

static void direct_reads_land_in_it(void) { read_directly_into(remote()); }

static void direct_reads_land_in_a_copy_of_its_mapping(void) {
    char *copy = mremap(remote(), 0, BYTES, MREMAP_MAYMOVE);
    MUST(copy != MAP_FAILED);
    read_directly_into(copy);
}

/* A pipe refers to a page just as a device would, and shows later stores only while that page is the program's. */
static void a_page_stays_for_as_long_as_it_is_pinned(void) {
    char *memory = fill(share(BYTES), PAGES), copy[PAGE];
    int tube[2];
    MUST(!pipe(tube) && vmsplice(tube[1], &(struct iovec){memory, PAGE}, 1, 0) == PAGE);
    chill(memory + PAGE, PAGES - 1);
    for (int i = 0; i < 4; i++) push();
    stamp(memory, 77);
    MUST(read(tube[0], copy, PAGE) == PAGE);
    expect(copy, 77, "through the pin");
    expect(chill(memory, 1), 77, "once the pin has gone");
}

static void a_ring_keeps_it_local(void) {
    char *memory = remote();
    MUST(syscall(SYS_io_uring_setup, 1, &(struct io_uring_params){0}) >= 0);
    must_stay_local(memory);
}

static void a_request_for_huge_pages_keeps_it_local(void) {
    enum { COLLAPSE = 25 };
    char *memory = remote();
    /* The kernel may well refuse. */
    madvise(memory, BYTES, COLLAPSE);
    must_stay_local(memory);
}

static void a_guard_page_keeps_it_local(void) {
    enum { GUARD_INSTALL = 102, GUARD_REMOVE = 103 };
    char *memory = remote();
    /* Linux refuses this before 6.15. */
    MUST(madvise(memory, PAGE, GUARD_INSTALL) ? errno == EINVAL : !madvise(memory, PAGE, GUARD_REMOVE));
    must_stay_local(memory);
}

static void the_newer_futex_calls_keep_it_local(void) {
    char *memory = remote();
    struct futex_waitv waiter = {.val = 9, .uaddr = (uintptr_t)memory, .flags = FUTEX_32};
    MUST(syscall(SYS_futex_waitv, &waiter, 1, 0, NULL, 0) < 0 && errno == EAGAIN);
    must_stay_local(memory);
}

static void rearranged_pages_come_back_first(void) {
    char *memory = remote();
    MUST(!remap_file_pages(memory, PAGE, 0, 300, 0));
    expect(memory, 301, "after remap_file_pages");
    MUST(!remap_file_pages(memory, PAGE, 0, 0, 0));
    must_stay_local(memory);
}

static void whoever_opens_its_file_finds_it_whole(void) {
    char *memory = remote(), path[99];
    snprintf(path, sizeof path, "/proc/self/map_files/%lx-%lx", (size_t)memory, (size_t)memory + BYTES);
    int file = open(path, O_RDWR);
    char *copy = map(BYTES, 0);
    MUST(read(file, copy, BYTES) == BYTES);
    verify(copy, 0, PAGES, "read from the file");
    must_stay_local(mmap(NULL, BYTES, RW, MAP_PRIVATE, file, 0));
}

static void a_mapping_is_made_without_free_descriptors_and_fails_as_it_would(void) {
    MUST(mmap((void *)1, BYTES, RW, SHARED | MAP_FIXED, -1, 0) == MAP_FAILED && errno == EINVAL);
    MUST(mmap(NULL, BYTES, RW, MAP_SHARED, open("/dev/zero", O_RDONLY), 0) == MAP_FAILED && errno == EACCES);
    MUST(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){3, 3}));
    must_stay_local(fill(share(BYTES), PAGES));
}

/* The pager cannot know that a memfd has no descriptor left, so it leaves the file alone. */
static void a_memfd_stays_local_and_keeps_its_locks(void) {
    char byte, *copy = map(BYTES, 0);
    int file = memfd_create("scene", 0), ends[2];
    union { struct cmsghdr header; char bytes[CMSG_SPACE(sizeof(int))]; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
    struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    MUST(!ftruncate(file, BYTES));
    char *memory = fill(mmap(NULL, BYTES, RW, MAP_SHARED, file, 0), PAGES);
    MUST(!lockf(file, F_LOCK, 0) && !munmap(mmap(NULL, BYTES, RW, MAP_SHARED, file, 0), BYTES));
    pid_t child = fork();
    if (!child) MUST(lockf(file, F_TLOCK, 0) && errno == EAGAIN), _exit(0);
    reap(child);
    MUST(!flock(file, LOCK_EX) && !flock(file, LOCK_UN));
    memcpy(CMSG_DATA(&control.header), &file, sizeof file);
    MUST(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && sendmsg(ends[0], &message, 0) == 1 && !close(file));
    remote();
    must_stay_local(memory);
    MUST(recvmsg(ends[1], &message, 0) == 1);
    memcpy(&file, CMSG_DATA(&control.header), sizeof file);
    MUST(pread(file, copy, BYTES, 0) == BYTES && !flock(file, LOCK_EX | LOCK_NB));
    verify(copy, 0, PAGES, "by read");
}

static char *attach_marked(int *segment) {
    char *memory = shmat(*segment = shmget(IPC_PRIVATE, BYTES, 0600), NULL, 0);
    MUST(memory != MAP_FAILED && fill(memory, PAGES / 2) && !shmctl(*segment, IPC_RMID, NULL));
    return fill(memory, PAGES);
}

static void a_marked_segment_is_paged_until_it_is_attached_again(void) {
    int segment;
    char *memory = chill(attach_marked(&segment), PAGES), *again, id[16], *place = map(BYTES, 0);
    snprintf(id, sizeof id, "%d", segment);
    pid_t child = fork();
    if (!child) verify(memory, 0, PAGES, "in a child"), chill(memory, PAGES), execl(program, program, "attaches", id, NULL);
    reap(child);
    must_stay_local(memory);
    MUST(shmat(segment, place, 0) == MAP_FAILED && errno == EINVAL && !munmap(place, BYTES));
    MUST((again = shmat(segment, place, SHM_RDONLY)) == place && !mprotect(memory + PAGE, PAGE, PROT_READ));
    MUST(mprotect(again, BYTES, RW) && errno == EACCES && madvise(again, BYTES, MADV_REMOVE) && errno == EACCES);
    MUST(shmdt(memory + PAGE) && errno == EINVAL && !shmdt(memory) && msync(memory + BYTES - PAGE, PAGE, 0) && errno == ENOMEM);
    must_stay_local(again);
    MUST(shmat(segment, again, SHM_REMAP) == again);
    must_stay_local(again);
}

static void a_segment_that_others_can_attach_stays_local(void) {
    int unmarked = shmget(IPC_PRIVATE, BYTES, 0600), shared = shmget(IPC_PRIVATE, BYTES, 0600), later, tube[2];
    char *named = fill(shmat(unmarked, NULL, 0), PAGES), *both = fill(shmat(shared, NULL, 0), PAGES), byte;
    MUST(!pipe(tube));
    /* To the kernel this child's attachment is like an outsider's. */
    pid_t child = fork();
    if (!child) MUST(read(tube[0], &byte, 1) == 1), verify(both, 0, PAGES, "in the other process"), _exit(0);
    MUST(!shmctl(shared, IPC_RMID, NULL));
    chill(attach_marked(&later), PAGES);
    size_t local = count_local(named, PAGES) + count_local(both, PAGES);
    MUST(!shmctl(unmarked, IPC_RMID, NULL) && local == 2 * PAGES && write(tube[1], "", 1) == 1);
    reap(child);
    verify(chill(both, PAGES), 0, PAGES, "once the other has gone");
}

/* The remaining scenes need something of the test. */

static void forks_past_the_limit(void) {
    char *memory = fill(share(BYTES), PAGES), byte;
    int tube[2];
    MUST(!pipe(tube));
    chill(memory, PAGES);
    for (int i = 0; i < 40; i++) {
        pid_t child = fork();
        MUST(child >= 0);
        if (child) continue;
        MUST(!close(tube[1]) && read(tube[0], &byte, 1) == 0);
        /* The last children are the ones that are not paged. */
        verify(memory, 0, i == 39 ? PAGES : 0, "in a child");
        _exit(0);
    }
    push();
    MUST(!close(tube[1]));
    for (int status; wait(&status) > 0;) MUST(!status);
    verify(memory, 0, PAGES, "in the parent");
}

static void forks_after_forbidding_inspection(void) {
    char *memory = remote();
    MUST(!prctl(PR_SET_DUMPABLE, 0));
    pid_t child = fork();
    if (!child) verify(memory, 0, PAGES, "in the child"), stamp(memory, 9), _exit(0);
    reap(child);
    push();
    expect(memory, 9, "in the parent");
}

static void attaches(void) { verify(shmat(atoi(file_name), NULL, 0), 0, PAGES, "in another program"), _exit(0); }

static void crashes(void) {
    dumped = (void *)remote();
    abort();
}

static void is_written_from_outside(void) {
    char *memory = chill(memset(share(BYTES), 1, BYTES), PAGES);
    pid_t child = keep_pushing();
    dprintf(2, "%d %zu\n", getpid(), (size_t)memory);
    wait_for_input();
    end_child(child);
    verify(chill(memory, PAGES), 0, PAGES, "after the outsider's last write");
}

/* This one runs outside the task, and is given what that one printed. Its source is a file that it has yet to fault
 * in, which stretches the time between pinning the target and writing to it. */
static void writes_from_outside(void) {
    pid_t target = atoi(file_name);
    int file = memfd_create("source", 0);
    char *back = map(BYTES, 0), *source;
    MUST(!ftruncate(file, BYTES) && (source = mmap(NULL, BYTES, RW, MAP_SHARED, file, 0)) != MAP_FAILED);
    struct iovec here = {source, BYTES}, copy = {back, BYTES}, there = {(char *)atol(strchr(file_name, ' ')), BYTES};
    for (size_t round = 60; round--;) {
        for (size_t i = 0; i < PAGES; i++) stamp(source + i * PAGE, round * PAGES + i + 1);
        MUST(!madvise(source, BYTES, MADV_DONTNEED) && process_vm_writev(target, &here, 1, &there, 1, 0) == BYTES);
        MUST(process_vm_readv(target, &copy, 1, &there, 1, 0) == BYTES);
        for (size_t i = 0; i < PAGES; i++) expect(back + i * PAGE, round * PAGES + i + 1, "read back from outside");
    }
}

static void unmaps(void) {
    char *memory = chill(fill(share(LARGE), LARGE / PAGE), LARGE / PAGE);
    wait_for_input();
    MUST(!munmap(memory, LARGE));
    wait_for_input();
}

static void fills_a_segment_and_a_memfd(void) {
    int segment = shmget(IPC_PRIVATE, LARGE, 0600), file = memfd_create("kept", 0);
    char *attached = shmat(segment, NULL, 0), copy[PAGE];
    MUST(attached != MAP_FAILED && shmat(segment, NULL, 0) != MAP_FAILED && !shmctl(segment, IPC_RMID, NULL) && !ftruncate(file, LARGE));
    char *mapped = fill(mmap(NULL, LARGE, RW, MAP_SHARED, file, 0), LARGE / PAGE), *paged = fill(map(4 * LARGE, 0), LARGE / 1024);
    fill(attached, LARGE / PAGE);
    wait_for_input();
    verify(shmat(segment, NULL, 0), 0, LARGE / PAGE, "in the segment");
    verify(mapped, 0, LARGE / PAGE, "in the memfd");
    verify(paged, 0, LARGE / 1024, "beside them");
    MUST(pread(file, copy, PAGE, 0) == PAGE);
    verify(copy, 0, 1, "read from the memfd");
}

#define SCENE(name) {#name, name}
static const struct { const char *name; void (*play)(void); } scenes[] = {
    SCENE(forks_past_the_limit), SCENE(forks_after_forbidding_inspection), SCENE(is_written_from_outside), SCENE(writes_from_outside), SCENE(attaches), SCENE(crashes),
    SCENE(unmaps), SCENE(fills_a_segment_and_a_memfd),
    SCENE(every_kind_of_anonymous_mapping_is_paged), SCENE(a_child_keeps_what_its_parent_has_unmapped),
    SCENE(children_that_exec_or_are_killed_leave_it_whole), SCENE(a_removal_is_followed_as_far_as_it_gets),
    SCENE(a_futex_waiter_is_woken_after_any_pressure), SCENE(the_kernel_writes_to_remote_futexes),
    SCENE(robust_mutexes_in_remote_pages_are_released), SCENE(the_memory_file_and_other_processes_read_remote_pages),
    SCENE(locked_memory_stays_local), SCENE(direct_reads_land_in_it), SCENE(a_ring_keeps_it_local),
    SCENE(a_page_stays_for_as_long_as_it_is_pinned), SCENE(direct_reads_land_in_a_copy_of_its_mapping),
    SCENE(the_newer_futex_calls_keep_it_local), SCENE(rearranged_pages_come_back_first),
    SCENE(whoever_opens_its_file_finds_it_whole), SCENE(a_mapping_is_made_without_free_descriptors_and_fails_as_it_would),
    SCENE(a_memfd_stays_local_and_keeps_its_locks),
    SCENE(a_request_for_huge_pages_keeps_it_local), SCENE(a_guard_page_keeps_it_local),
    SCENE(a_marked_segment_is_paged_until_it_is_attached_again), SCENE(a_segment_that_others_can_attach_stays_local),
};
enum { UNLISTED = 8 };

int main(int count, char **arguments) {
    program = arguments[0], file_name = arguments[count - 1];
    for (size_t i = 0; i < sizeof scenes / sizeof *scenes; i++) {
        if (count == 1 && i >= UNLISTED) puts(scenes[i].name);
        else if (count > 1 && !strcmp(arguments[1], scenes[i].name)) scenes[i].play(), puts("right");
    }
}
