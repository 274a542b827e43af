// Small programs that print "right" natively. usage: scenes SCENE trigger|control
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MIB (1UL << 20)
#define PAGE 4096UL
#define NEED(it) ((it) ? (void)0 : (dprintf(1, "set-up failed: %s: %m\n", #it), _exit(2)))
#define WRONG(...) (dprintf(1, __VA_ARGS__), _exit(1))
enum { GUARD_INSTALL = 102, GUARD_REMOVE = 103 };

static int trigger;
static char *self;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static char *map(size_t bytes, int flags) {
    char *memory = mmap(0, bytes, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0);
    NEED(memory != MAP_FAILED);
    return memory;
}

static char *filled(size_t bytes) { return memset(map(bytes, MAP_PRIVATE), 7, bytes); }

// Pushes older pages out.
static void churn(void) { munmap(filled(32 * MIB), 32 * MIB); }

static void check(volatile char *memory, size_t bytes) {
    long wrong = 0;
    for (size_t at = 0; at < bytes; at += PAGE) wrong += memory[at] != 7;
    if (wrong) WRONG("%ld of %zu pages have lost their contents\n", wrong, bytes / PAGE);
}

static pthread_t start(void *(*work)(void *), void *argument) {
    pthread_t thread;
    NEED(!(errno = pthread_create(&thread, 0, work, argument)));
    return thread;
}

static void *nothing(void *unused) { return unused; }

static void *discard(void *memory) {
    for (;;) memset(memory, 1, 16 * PAGE), madvise(memory, 16 * PAGE, MADV_DONTNEED);
    return 0;
}

static void *spawn(void *unused __attribute__((unused))) {
    for (pid_t child;;)
        if (!posix_spawn(&child, "/bin/true", 0, 0, (char *[]){"true", 0}, environ)) waitpid(child, 0, 0);
    return 0;
}

// Each worker calls exec while one of its threads gives memory back, and (the trigger) another runs commands.
static void exec_beside_spawn(void) {
    for (int round = 0, status; round < 150; round++) {
        pid_t worker = fork();
        if (!worker) {
            start(discard, filled(MIB));
            start(trigger ? spawn : nothing, 0);
            usleep(10000 + round * 37);
            execl("/bin/true", "true", NULL);
        }
        if (waitpid(worker, &status, 0) != worker || status) WRONG("a worker ended with %#x\n", status);
    }
}

static char *long_command[200] = {"true"};

static void *scan(void *memory) {
    for (;;) check(memory, 8 * MIB);
    return 0;
}

static void *spawn_later(void *micros) {
    usleep((long)micros);
    posix_spawn(&(pid_t){0}, "/bin/true", 0, 0, long_command, environ);
    for (;;) pause();
    return 0;
}

// Each worker exits at about the time when (the trigger), or a second after, its other threads start commands.
static void exit_beside_spawn(void) {
    double end = now() + (getenv("NATIVE") ? 2 : 40);
    for (int round = 0, ends[2]; now() < end; round++) {
        NEED(!pipe(ends));
        pid_t worker = fork();
        if (!worker) {
            char *words = map(8 * MIB, MAP_PRIVATE);
            for (int i = 1; i < 199; i++) strcpy(long_command[i] = words + i * 8 * PAGE, "word");
            start(scan, filled(8 * MIB));
            for (long i = 0; i < 3; i++) start(spawn_later, (void *)(20000 + i * 200));
            usleep(trigger ? 18000 + round * 137 % 2500 : 1000000);
            _exit(0);
        }
        NEED(!close(ends[1]) && waitpid(worker, 0, 0) == worker);
        if (!poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, 30000)) WRONG("in round %d, /bin/true had not ended after 30 s\n", round);
        close(ends[0]);
    }
}

static pthread_t start_small(void *(*work)(void *)) {
    pthread_attr_t small;
    pthread_t thread;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 65536);
    NEED(!(errno = pthread_create(&thread, &small, work, 0)));
    return thread;
}

static void *grow(void *unused __attribute__((unused))) { return map(8 * MIB, MAP_PRIVATE); }

static char *volatile to_discard;

static void *discard_once(void *unused __attribute__((unused))) {
    while (!to_discard) usleep(1000);
    NEED(!madvise(to_discard, MIB, MADV_DONTNEED));
    return 0;
}

// A correct program: one thread fills memory, another discards some, and that must then read as zeros.
static void victim(void) {
    pthread_t thread = start_small(discard_once);
    to_discard = filled(16 * MIB);
    pthread_join(thread, 0);
    long stale = 0;
    for (size_t at = 0; at < MIB; at += PAGE) stale += to_discard[at] != 0;
    if (stale) WRONG("process %d read the old contents of %ld of 256 discarded pages\n", getpid(), stale);
    _exit(0);
}

// A fork that asks for its id, in place of waiting for the ids to wrap.
static pid_t fork_as(pid_t id) {
    unsigned long arguments[10] = {[4] = SIGCHLD, [8] = (unsigned long)&id, [9] = 1};
    return syscall(SYS_clone3, arguments, sizeof arguments);
}

// Workers exit while (the trigger), or after, another of their threads maps memory. Then their process ids come round again.
static void reuse_ids(void) {
    pid_t ids[60];
    int status;
    for (int i = 0; i < 60; i++) {
        if (!(ids[i] = fork())) {
            pthread_t thread = start_small(grow);
            trigger ? usleep(100 + i * 50) : pthread_join(thread, 0);
            _exit(0);
        }
        NEED(waitpid(ids[i], 0, 0) == ids[i]);
    }
    usleep(300000);
    for (int i = 0; i < 60; i++) {
        pid_t child = fork_as(ids[i]);
        if (!child) execl(self, self, "victim", "control", NULL);
        if (child < 0 && errno == EEXIST) continue;
        NEED(waitpid(child, &status, 0) == ids[i]);
        if (status) _exit(1);
    }
}

static _Atomic pid_t *freers;

static void *free_lazily(void *unused __attribute__((unused))) {
    freers[++*freers] = gettid();
    madvise(filled(PAGE), PAGE, MADV_FREE);
    return 0;
}

// Workers exit while (the trigger), or after, their other threads call MADV_FREE. Then those threads' ids come round again.
static void reuse_thread_ids(void) {
    freers = (void *)map(8 * PAGE, MAP_SHARED);
    for (int i = 0; i < 1500; i++) {
        if (!fork()) {
            pthread_t threads[4];
            for (int j = 0; j < 4; j++) threads[j] = start_small(free_lazily);
            for (int j = 0; j < 4; j++) trigger ? usleep(i * 37 % 700) : pthread_join(threads[j], 0);
            _exit(0);
        }
        wait(0);
    }
    usleep(300000);
    for (int i = 1, status; i <= *freers; i++) {
        pid_t child = freers[i] ? fork_as(freers[i]) : -1;
        if (!child && madvise(filled(PAGE), PAGE, MADV_FREE)) WRONG("MADV_FREE failed in process %d: %m\n", getpid());
        if (!child) _exit(0);
        if (child > 0 && waitpid(child, &status, 0) == child && status) _exit(1);
    }
}

// Fills 64 MiB that was mapped with (the trigger) only PROT_WRITE, and looks at how much of it is local.
static void write_only(void) {
    char *memory = mmap(0, 64 * MIB, PROT_WRITE | (trigger ? 0 : PROT_READ), MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), line[200];
    long local = 0;
    memset(memory, 7, 64 * MIB), sleep(3);
    for (FILE *status = fopen("/proc/self/status", "r"); fgets(line, sizeof line, status);) sscanf(line, "RssAnon: %ld", &local);
    if (local > 16 << 10 && !getenv("NATIVE")) WRONG("%ld MiB are local under a cap of 8\n", local >> 10);
}

static void *share_and_exec(void *unused __attribute__((unused))) {
    usleep(200000);
    map(MIB, MAP_SHARED);
    execl(self, self, "none", "control", NULL);
    return 0;
}

// A thread maps shared memory and calls exec, after (the trigger) the first thread has called pthread_exit.
static void exec_after_first_thread(void) {
    int status;
    pid_t worker = fork();
    if (!worker) {
        start(share_and_exec, 0);
        if (trigger) pthread_exit(0);
        for (;;) pause();
    }
    double began = now();
    NEED(waitpid(worker, &status, 0) == worker);
    if (status) WRONG("the new program ended with status %#x after %.0f s\n", status, now() - began);
    _exit(0);
}

// Children inherit a lock and a pipe, and are killed: at once (the trigger), or when they have begun to run.
static void kill_new_child(void) {
    filled(32 * MIB);
    for (int round = 0; round < 200; round++) {
        int ends[2], lock = open("lock", O_RDWR | O_CREAT, 0600);
        char byte;
        NEED(!pipe(ends) && !flock(lock, LOCK_EX | LOCK_NB));
        pid_t child = fork();
        if (!child) {
            if (!trigger) NEED(write(ends[1], "", 1));
            for (;;) pause();
        }
        close(ends[1]), close(lock);
        trigger ? (void)usleep(round * 7 % 700) : NEED(read(ends[0], &byte, 1));
        NEED(!kill(child, SIGKILL) && waitpid(child, 0, 0) == child);
        double began = now();
        int is_locked = flock(lock = open("lock", O_RDWR), LOCK_EX | LOCK_NB) != 0;
        NEED(!read(ends[0], &byte, 1));
        if (is_locked && now() - began > 2)
            WRONG("child %d had been reaped, but its lock was held, and its pipe closed %.0f s later\n", round, now() - began);
        close(lock), close(ends[0]);
    }
}

// Queues blocked signals to itself, until (the trigger) the kernel refuses more. It keeps them for two seconds.
static void queue_signals(void) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGRTMIN), sigprocmask(SIG_BLOCK, &set, 0);
    long queued = 0;
    for (double end = now() + 2; now() < end;)
        if (queued < (trigger ? 10000 : 10) && !sigqueue(getpid(), SIGRTMIN, (union sigval){0})) queued++;
        else usleep(200);
}

static void make_threads(void) {
    filled(16 * MIB);
    dprintf(1, "ready\n");
    for (double end = now() + 5; now() < end; usleep(10000)) pthread_join(start(nothing, 0), 0);
}

// Grows locked memory that (the trigger) had no access when it was locked, or once had a guard page.
static void grow_locked(int by_guard) {
    char *memory = filled(MIB);
    churn();
    if (trigger && by_guard) NEED(!madvise(memory, PAGE, GUARD_INSTALL) && !madvise(memory, PAGE, GUARD_REMOVE));
    *memory = 7;
    if (trigger && !by_guard) NEED(!mprotect(memory, MIB, PROT_NONE));
    NEED(!(by_guard ? mlock(memory, MIB) : mlockall(MCL_CURRENT)) && !mprotect(memory, MIB, PROT_READ | PROT_WRITE));
    char *target = map(2 * MIB, MAP_PRIVATE);
    NEED(mremap(memory, MIB, 2 * MIB, MREMAP_MAYMOVE | MREMAP_FIXED, target) == target);
    check(target, MIB);
}

// Frees memory lazily that (the trigger) once was guard pages, has the kernel reclaim it, and uses it again.
static void free_former_guards(void) {
    char *memory = filled(2 * MIB);
    churn();
    if (trigger) NEED(!madvise(memory, 2 * MIB, GUARD_INSTALL) && !madvise(memory, 2 * MIB, GUARD_REMOVE));
    NEED(!madvise(memset(memory, 7, MIB), MIB, MADV_FREE));
    usleep(100000);
    NEED(!madvise(memory, MIB, MADV_PAGEOUT));
    check(memset(memory, 7, MIB), MIB);
}

static void ignore(int signal __attribute__((unused))) {}

// Grows after (the trigger) it has asked for a SIGSYS at each system call from outside the C library.
static void dispatch_calls(void) {
    static volatile char selector;
    unsigned long first = 0, end = 0;
    char line[500];
    for (FILE *maps = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, maps);)
        if (strstr(line, "libc.so") && strstr(line, "r-xp")) sscanf(line, "%lx-%lx", &first, &end);
    signal(SIGSYS, ignore);
    NEED(!prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, first, end - first, &selector));
    selector = trigger;
    check(filled(32 * MIB), 32 * MIB);
    long number = SYS_getpid;
    selector = 1;
    __asm__ volatile("syscall" : "+a"(number)::"rcx", "r11", "memory");
}

// Makes (the trigger) a filled mapping its heap, as a loader or a restorer of checkpoints does, and grows the heap.
static void move_heap(void) {
    extern char __executable_start, etext, edata;
    char *memory = filled(32 * MIB);
    long end = (long)memory + 31 * MIB, name = (long)self;
    struct prctl_mm_map layout = {(long)&__executable_start, (long)&etext, (long)&etext, (long)&edata, (long)memory, end,
                                  (long)&layout, name, name + 1, name + 1, name + 1, 0, 0, -1};
    munmap((void *)end, MIB);
    if (trigger) NEED(!prctl(PR_SET_MM, PR_SET_MM_MAP, &layout, sizeof layout, 0));
    end = syscall(SYS_brk, 0) + PAGE;
    NEED(syscall(SYS_brk, end) == end);
    long wrong = 0;
    for (size_t at = 0; at < 31 * MIB; at += PAGE) wrong += !((volatile char *)memory)[at];
    char line[60];
    NEED(write(1, line, sprintf(line, wrong ? "%ld of 7936 pages read as zeros\n" : "right\n", wrong)));
    _exit(wrong > 0);
}

// Reserves (the trigger) 32 TiB of addresses, or else 32 MiB, and then grows.
static void reserve(void) {
    NEED(mmap(0, 32 * MIB << (trigger ? 20 : 0), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED);
    check(filled(16 * MIB), 16 * MIB);
}

int main(int count, char **words) {
    NEED(count == 3);
    self = words[0], trigger = !strcmp(words[2], "trigger");
#define SCENE(name, work) if (!strcmp(words[1], name)) work
    SCENE("exec-beside-spawn", exec_beside_spawn());
    SCENE("exit-beside-spawn", exit_beside_spawn());
    SCENE("reuse-ids", reuse_ids());
    SCENE("victim", victim());
    SCENE("reuse-thread-ids", reuse_thread_ids());
    SCENE("write-only", write_only());
    SCENE("exec-after-first-thread", exec_after_first_thread());
    SCENE("kill-new-child", kill_new_child());
    SCENE("queue-signals", queue_signals());
    SCENE("make-threads", make_threads());
    SCENE("grow-locked", grow_locked(0));
    SCENE("grow-locked-guard", grow_locked(1));
    SCENE("free-former-guards", free_former_guards());
    SCENE("dispatch-calls", dispatch_calls());
    SCENE("move-heap", move_heap());
    SCENE("reserve", reserve());
    puts("right");
}
