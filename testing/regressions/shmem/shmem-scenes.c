// Small programs that use shared memory. Usage: shmem-scenes SCENE trigger|control
// Each exits with 0 if all was as on Linux, 1 if not, and 2 if it could not be set up.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#ifndef MADV_COLLAPSE
#define MADV_COLLAPSE 25
#endif
#define MIB (1ul << 20)
#define NEED(x) do { if (!(x)) { printf("set-up: %s: %s\n", #x, strerror(errno)); exit(2); } } while (0)
static int trigger;
static const size_t N = 64 * MIB;
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static void fill(void *p, size_t n, uint64_t seed) { for (size_t i = 0; i < n / 8; i++) ((uint64_t *)p)[i] = seed << 40 | (i + 1); }
static size_t zeros;
static size_t wrong(const void *p, size_t n, uint64_t seed) {
    size_t bad = 0; zeros = 0;
    for (size_t page = 0; page < n / 4096; page++) {
        const volatile uint64_t *w = (const uint64_t *)p + page * 512; int b = 0, z = 1;
        for (size_t i = 0; i < 512; i++) { uint64_t v = w[i]; b |= v != (seed << 40 | (page * 512 + i + 1)); z &= !v; }
        bad += b; zeros += b && z;
    }
    return bad;
}
static int report(const char *what, size_t bad, size_t n) { printf("%s: %zu of %zu pages wrong, %zu of them all zeros\n", what, bad, n / 4096, zeros); return bad > 0; }
static size_t absent(void *p, size_t n) {
    unsigned char *v = malloc(n / 4096); size_t a = 0; NEED(!mincore(p, n, v));
    for (size_t i = 0; i < n / 4096; i++) a += !(v[i] & 1);
    free(v); return a;
}
// Waits up to 3 s for half of the memory to leave. Natively none does.
static size_t settle(void *p, size_t n) { for (int i = 0; i < 30 && absent(p, n) < n / 8192; i++) usleep(100000); return absent(p, n); }
static void *aligned(size_t n) {
    char *r = mmap(0, n + 2 * MIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); NEED(r != MAP_FAILED); munmap(r, n + 2 * MIB);
    return (void *)(((uintptr_t)r + 2 * MIB - 1) & -(2 * MIB));
}
static void send_fd(int s, int fd) {
    char c = 0, b[CMSG_SPACE(4)] = {0}; struct iovec v = {&c, 1}; struct msghdr m = {.msg_iov = &v, .msg_iovlen = 1, .msg_control = b, .msg_controllen = sizeof b};
    struct cmsghdr *h = CMSG_FIRSTHDR(&m); h->cmsg_level = SOL_SOCKET; h->cmsg_type = SCM_RIGHTS; h->cmsg_len = CMSG_LEN(4); memcpy(CMSG_DATA(h), &fd, 4);
    NEED(sendmsg(s, &m, 0) == 1);
}
static int receive_fd(int s) {
    char c, b[CMSG_SPACE(4)]; struct iovec v = {&c, 1}; struct msghdr m = {.msg_iov = &v, .msg_iovlen = 1, .msg_control = b, .msg_controllen = sizeof b};
    NEED(recvmsg(s, &m, 0) == 1); int fd; memcpy(&fd, CMSG_DATA(CMSG_FIRSTHDR(&m)), 4); return fd;
}

// A System V segment gets huge pages, and is then marked for removal.
static int collapse(void) {
    int id = shmget(IPC_PRIVATE, N, 0600); NEED(id >= 0);
    char *p = shmat(id, aligned(N), 0); NEED(p != (void *)-1);
    fill(p, N, 1);
    // A busy host may have no huge page at hand. Each try keeps those that it got.
    int failed;
    for (double end = now() + 30; (failed = trigger && madvise(p, N, MADV_COLLAPSE)) && (errno == ENOMEM || errno == EAGAIN) && now() < end;) usleep(100000);
    NEED(!shmctl(id, IPC_RMID, 0)); NEED(!failed);
    settle(p, N);
    return report("segment", wrong(p, N, 1), N);
}

// Parent and child each mark the segment that both have attached.
static int marked_twice(void) {
    int id = shmget(IPC_PRIVATE, MIB, 0600), go[2], status; NEED(id >= 0 && !pipe(go));
    char *p = shmat(id, 0, 0), c; NEED(p != (void *)-1);
    if (!fork()) {
        NEED(read(go[0], &c, 1) == 1);
        double t = now(); int r = trigger ? shmctl(id, IPC_RMID, 0) : 0; t = now() - t;
        printf("the second IPC_RMID gave %d after %.3f s\n", r, t); exit(t > 5);
    }
    NEED(!shmctl(id, IPC_RMID, 0) && write(go[1], "", 1) == 1); wait(&status);
    return WEXITSTATUS(status);
}

// A program is copied into a memfd through a mapping, and executed.
static int exec_memfd(void) {
    int in = open("/bin/bash", O_RDONLY), fd = memfd_create("program", 0); struct stat s; NEED(in >= 0 && fd >= 0 && !fstat(in, &s) && !ftruncate(fd, s.st_size));
    char *from = mmap(0, s.st_size, PROT_READ, MAP_PRIVATE, in, 0); NEED(from != MAP_FAILED);
    if (trigger) {
        char *to = mmap(0, s.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0); NEED(to != MAP_FAILED);
        memcpy(to, from, s.st_size); munmap(to, s.st_size);
    } else NEED(write(fd, from, s.st_size) == s.st_size);
    usleep(500000);
    fexecve(fd, (char *[]){"bash", "-c", "echo executed", 0}, environ);
    printf("fexecve: %s\n", strerror(errno)); return 1;
}

// The program locks and unlocks its memfd. The descriptor then waits in a socket, and is read afterwards.
static int unlocked(void) {
    int fd = memfd_create("data", 0), s[2]; NEED(fd >= 0 && !ftruncate(fd, N) && !socketpair(AF_UNIX, SOCK_STREAM, 0, s));
    char *p = mmap(0, N, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0); NEED(p != MAP_FAILED);
    if (trigger) NEED(!flock(fd, LOCK_EX));
    fill(p, N, 1);
    if (trigger) NEED(!flock(fd, LOCK_UN));
    send_fd(s[0], fd); close(fd);
    settle(p, N);
    fd = receive_fd(s[1]);
    char *copy = malloc(N); NEED(pread(fd, copy, N, 0) == (ssize_t)N);
    return report("read", wrong(copy, N, 1), N);
}

// One thread attaches a marked segment at a known address, which another thread polls with write(2).
static char *volatile place; static volatile int stop; static volatile long polled_wrong, polled;
static void *poller(void *_ __attribute__((unused))) {
    int t[2]; NEED(!pipe(t)); uint64_t w;
    for (size_t page = 0; !stop; page = (page + 997) % (N / 4096))
        if (write(t[1], place + page * 4096, 8) == 8 && read(t[0], &w, 8) == 8) { polled++; polled_wrong += w != (1ul << 40 | (page * 512 + 1)); }
    return 0;
}
static int attach_race(void) {
    int id = shmget(IPC_PRIVATE, N, 0600); NEED(id >= 0);
    char *p = shmat(id, 0, 0); NEED(p != (void *)-1 && !shmctl(id, IPC_RMID, 0));
    fill(p, N, 1); settle(p, N);
    place = (char *)0x200000000000; pthread_t t;
    if (!trigger) NEED(shmat(id, place, 0) == place);
    pthread_create(&t, 0, poller, 0);
    for (int i = 0; i < 2000 && !polled_wrong; i++) {
        if (trigger) NEED(shmat(id, place, 0) == place);
        usleep(500);
        if (trigger) NEED(!shmdt(place));
    }
    stop = 1; pthread_join(t, 0);
    printf("%ld of %ld reads were wrong\n", polled_wrong, polled);
    if (polled_wrong) fflush(stdout), _exit(1);
    return report("segment", wrong(p, N, 1), N);
}

// MADV_REMOVE covers shared memory and then a write-sealed memfd, or the other way round. It fails at the memfd.
static int removal(int sealed_first) {
    char *r = mmap(0, N + 2 * 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); NEED(r != MAP_FAILED);
    char *p = r + (sealed_first ? 4096 : 0), *q = sealed_first ? r : r + N;
    NEED(mmap(p, N, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == p);
    int fd = memfd_create("sealed", MFD_ALLOW_SEALING); NEED(fd >= 0 && !ftruncate(fd, 4096));
    NEED(mmap(q, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, fd, 0) == q && !fcntl(fd, F_ADD_SEALS, F_SEAL_FUTURE_WRITE));
    fill(p, N, 1); settle(p, N);
    int result = trigger ? madvise(r, N + 2 * 4096, MADV_REMOVE) : sealed_first ? madvise(q, 4096, MADV_REMOVE) : madvise(p, N, MADV_REMOVE);
    printf("madvise: %s; ", result ? strerror(errno) : "ok");
    return report("after it", wrong(p, N, 1), N);
}
static int failed_removal(void) { return removal(1); }

// The range has shared memory and then the sealed memfd. Linux removes the first, and fails at the second.
static int half_removal(void) {
    char *p = mmap(0, N + 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); NEED(p != MAP_FAILED);
    NEED(mmap(p, N, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == p);
    int fd = memfd_create("sealed", MFD_ALLOW_SEALING); NEED(fd >= 0 && !ftruncate(fd, 4096));
    NEED(mmap(p + N, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, fd, 0) == p + N && !fcntl(fd, F_ADD_SEALS, F_SEAL_FUTURE_WRITE));
    fill(p, N, 1); settle(p, N);
    madvise(p, N + 4096 * trigger, MADV_REMOVE);
    size_t old = N / 4096 - wrong(p, N, 1);
    printf("%zu removed pages still have their old contents\n", old); return old > 0;
}

// The memfd whose number is in $MEMFD, which has been filled outside the task, is mapped and closed.
static int inherited(void) {
    int fd = atoi(getenv("MEMFD"));
    char *p = mmap(0, N, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0); NEED(p != MAP_FAILED); close(fd);
    settle(p, N);
    return report("memfd", wrong(p, N, 1), N);
}

// Four processes count in a memfd under an fcntl lock. Each maps the file while it holds the lock, as after growing it.
static int record_lock(void) {
    int fd = memfd_create("counter", 0); NEED(fd >= 0 && !ftruncate(fd, MIB));
    volatile long *first = mmap(0, MIB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0); NEED(first != MAP_FAILED);
    for (int i = 0; i < 4; i++) if (!fork()) {
        for (int j = 0; j < 200; j++) {
            NEED(!lockf(fd, F_LOCK, 0));
            volatile long *p = trigger ? mmap(0, MIB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0) : first; NEED(p != MAP_FAILED);
            long seen = *p; usleep(500); *p = seen + 1;
            if (trigger) munmap((void *)p, MIB);
            NEED(!lockf(fd, F_ULOCK, 0));
        }
        exit(0);
    }
    while (wait(0) > 0);
    printf("the counter is %ld of 800\n", *first); return *first != 800;
}

// A program locks and unlocks its mapped memfd with flock, twice.
static int lock_again(void) {
    int fd = memfd_create("data", 0); NEED(fd >= 0 && !ftruncate(fd, MIB));
    NEED(mmap(0, trigger ? MIB : 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0) != MAP_FAILED);
    NEED(!flock(fd, LOCK_EX) && !flock(fd, LOCK_UN));
    sleep(2);
    for (int i = 0; i < 50; i++, usleep(100000)) if (!flock(fd, LOCK_SH | LOCK_NB)) return puts("locked again"), 0;
    printf("flock, for 5 s: %s\n", strerror(errno)); return 1;
}

// A child that has inherited an attachment attaches the segment again, after its parent has marked it.
static int attach_again(void) {
    int id = shmget(IPC_PRIVATE, MIB, 0600), go[2], status; NEED(id >= 0 && !pipe(go));
    char *p = shmat(id, 0, 0), c; NEED(p != (void *)-1); fill(p, MIB, 1);
    if (!fork()) {
        NEED(read(go[0], &c, 1) == 1);
        if (!trigger) shmdt(p);
        char *q = shmat(id, 0, 0); NEED(q != (void *)-1); exit(report("segment", wrong(q, MIB, 1), MIB));
    }
    NEED(!shmctl(id, IPC_RMID, 0) && write(go[1], "", 1) == 1); wait(&status);
    return WEXITSTATUS(status);
}

// A memfd is sized with fallocate, mapped, closed and then filled. It prints how much is local, and waits to be looked at.
static int preallocated(void) {
    size_t n = 256 * MIB; int fd = memfd_create("data", 0); NEED(fd >= 0 && !(trigger ? fallocate(fd, 0, 0, n) : ftruncate(fd, n)));
    char *p = mmap(0, n, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0); NEED(p != MAP_FAILED); close(fd);
    sleep(2); fill(p, n, 1); sleep(3);
    printf("%zu MiB local\n", n / MIB - absent(p, n) / 256); sleep(2);
    return report("memfd", wrong(p, n, 1), n);
}

// Fills anonymous shared memory, prints its process id and addresses, and waits.
static int wait_for_reader(void) {
    char *p = mmap(0, N, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0); NEED(p != MAP_FAILED);
    fill(p, N, 1); settle(p, N);
    printf("/proc/%d/map_files/%lx-%lx\n", getpid(), (long)p, (long)p + N);
    getchar();
    return report("own view", wrong(p, N, 1), N);
}

// A read-only attachment of a marked segment must refuse mprotect(PROT_WRITE) and MADV_REMOVE.
static int read_only(void) {
    int id = shmget(IPC_PRIVATE, MIB, 0600); NEED(id >= 0);
    char *p = shmat(id, 0, 0), *q = trigger ? 0 : shmat(id, 0, SHM_RDONLY); NEED(p != (void *)-1 && !shmctl(id, IPC_RMID, 0)); fill(p, MIB, 1);
    if (trigger) q = shmat(id, 0, SHM_RDONLY);
    NEED(q != (void *)-1);
    printf("MADV_REMOVE: %s; ", madvise(q, MIB, MADV_REMOVE) ? strerror(errno) : "ok");
    printf("mprotect: %s; ", mprotect(q, MIB, PROT_READ | PROT_WRITE) ? strerror(errno) : "ok");
    return report("segment", wrong(p, MIB, 1), MIB);
}

// A program has used AIO, has an O_DIRECT descriptor on a local file system, and starts short-lived children. Then it fills private memory.
static int false_alarm(void) {
    char name[] = "direct-XXXXXX"; unsigned long aio = 0; int fd = mkstemp(name); NEED(fd >= 0);
    NEED(open(name, O_RDONLY | (trigger ? O_DIRECT : 0)) >= 0);
    unlink(name); NEED(!syscall(SYS_io_setup, 1, &aio));
    char *p = malloc(N); fill(p, N, 1);
    for (double end = now() + 40; now() < end;) { for (int i = 0; i < 3; i++) if (!fork()) usleep(rand() % 2000), _exit(0); rand(); while (wait(0) > 0); }
    sleep(5);
    size_t n = 256 * MIB; p = mmap(0, n, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); fill(p, n, 2); sleep(3);
    printf("%zu MiB local\n", n / MIB - absent(p, n) / 256);
    return report("memory", wrong(p, n, 2), n);
}

// Waits up to 10 s for the child to end.
static int ends(pid_t child, const char *who) {
    for (int i = 0, status; i < 100; i++, usleep(100000)) if (waitpid(child, &status, WNOHANG) == child) return printf("%s ended with %#x\n", who, status), status != 0;
    printf("%s still waits for its page after 10 s\n", who); kill(child, SIGKILL); return 1;
}

// A process that forbids inspection forks, and the child writes to a shared page that nobody has touched yet.
static int hidden_fork(void) {
    volatile char *p = mmap(0, MIB, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0); NEED(p != MAP_FAILED);
    if (trigger) NEED(!prctl(PR_SET_DUMPABLE, 0));
    pid_t child = fork();
    if (!child) p[MIB / 2] = 1, _exit(0);
    return ends(child, "the child") || p[MIB / 2] != 1;
}

// Anonymous shared memory is grown: its file through /proc/self/map_files, and its mapping with mremap.
static int grown(void) {
    size_t n = trigger ? MIB : 4096; char path[99], *p = mmap(0, n, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0); NEED(p != MAP_FAILED);
    sprintf(path, "/proc/self/map_files/%lx-%lx", (long)p, (long)p + n);
    int fd = open(path, O_RDWR); NEED(fd >= 0 && !ftruncate(fd, 2 * n) && (p = mremap(p, n, 2 * n, MREMAP_MAYMOVE)) != MAP_FAILED);
    pid_t child = fork();
    if (!child) p[n] = 1, _exit(0);
    return ends(child, "the child");
}

// A child is killed at some moment of one MADV_REMOVE. Linux removes all of the range or none of it.
static int killed_removal(void) {
    char *p = mmap(0, N, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), c; int go[2]; NEED(p != MAP_FAILED && !pipe(go));
    for (int round = 0; round < 12; round++) {
        fill(p, N, 1);
        pid_t child = fork();
        if (!child) { NEED(write(go[1], "", 1) == 1); madvise(p, N, MADV_REMOVE); _exit(0); }
        NEED(read(go[0], &c, 1) == 1); usleep(300 * round);
        if (trigger) kill(child, SIGKILL);
        wait(0);
        size_t gone = wrong(p, N, 1);
        if (gone && gone != N / 4096) return printf("round %d: %zu of %zu pages were removed\n", round, gone, N / 4096), 1;
    }
    return puts("all or nothing"), 0;
}

// A child holds robust mutexes in a marked segment, and attaches and detaches it again while pages are evicted. Then it exits.
static int robust(void) {
    int id = shmget(IPC_PRIVATE, N, 0600), go[2], stuck = 0, count = 128; NEED(id >= 0 && !pipe(go));
    char *p = shmat(id, 0, 0), c; NEED(p != (void *)-1 && !shmctl(id, IPC_RMID, 0));
    pthread_mutexattr_t a; pthread_mutexattr_init(&a); pthread_mutexattr_setpshared(&a, PTHREAD_PROCESS_SHARED); pthread_mutexattr_setrobust(&a, PTHREAD_MUTEX_ROBUST);
    memset(p, 1, N); settle(p, N);
#define MUTEX(i) ((pthread_mutex_t *)(p + (i) * (N / count)))
    for (int round = 0; round < 10 && !stuck; round++) {
        for (int i = 0; i < count; i++) pthread_mutex_init(MUTEX(i), &a);
        pid_t child = fork();
        if (!child) {
            for (int i = 0; i < count; i++) NEED(!pthread_mutex_lock(MUTEX(i)));
            NEED(write(go[1], "", 1) == 1);
            for (double end = now() + 1; now() < end; usleep(2000)) if (trigger) { char *q = shmat(id, 0, 0); NEED(q != (void *)-1); shmdt(q); }
            _exit(0);
        }
        NEED(read(go[0], &c, 1) == 1);
        for (size_t page = 0; waitpid(child, 0, WNOHANG) != child;) for (int i = 0; i < 64; i++) ((volatile char *)p)[page++ % (N / 4096) * 4096 + 2048]++;
        for (int i = 0; i < count; i++) {
            int result = pthread_mutex_trylock(MUTEX(i));
            if (result == EOWNERDEAD) pthread_mutex_consistent(MUTEX(i)), pthread_mutex_unlock(MUTEX(i)); else stuck++;
        }
    }
    printf("%d of %d robust mutexes still belong to a process that has exited\n", stuck, count); return stuck > 0;
}

// A child in an IPC namespace of its own has a segment with the same id as its parent's, and empties it.
static int same_id(void) {
    int ready[2], go[2], other; char c; NEED(!pipe(ready) && !pipe(go));
    int id = shmget(IPC_PRIVATE, N, 0600); NEED(id >= 0);
    if (!fork()) {
        NEED(!unshare(CLONE_NEWIPC) && (other = shmget(IPC_PRIVATE, N, 0600)) >= 0);
        if (!trigger) other = shmget(IPC_PRIVATE, N, 0600);
        char *q = shmat(other, 0, 0); NEED(q != (void *)-1 && (other == id) == trigger && write(ready[1], "", 1) == 1 && read(go[0], &c, 1) == 1);
        NEED(mmap(0, MIB, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0) != MAP_FAILED && !madvise(q, N, MADV_REMOVE));
        _exit(0);
    }
    close(ready[1]);
    char *p = shmat(id, 0, 0); NEED(p != (void *)-1 && read(ready[0], &c, 1) == 1 && !shmctl(id, IPC_RMID, 0));
    fill(p, N, 1); settle(p, N);
    NEED(write(go[1], "", 1) == 1); wait(0);
    return report("the parent's segment", wrong(p, N, 1), N);
}

// Like marked-twice, but the parent prints the time meanwhile.
static int ticking(void) {
    int id = shmget(IPC_PRIVATE, MIB, 0600), go[2]; NEED(id >= 0 && !pipe(go));
    char c; NEED(shmat(id, 0, 0) != (void *)-1);
    if (!fork()) { NEED(read(go[0], &c, 1) == 1); if (trigger) shmctl(id, IPC_RMID, 0); pause(); }
    NEED(!shmctl(id, IPC_RMID, 0) && write(go[1], "", 1) == 1);
    for (int i = 0; i < 6000; i++, usleep(10000)) printf("%.3f\n", now());
    return 0;
}

// A descriptor has O_DIRECT on a file system that the pager does not know to pin its buffers. To stand in for NFS, the program
// calls chroot, which hides the mount from the pager.
// Then memory is filled: shared memory, or for the control private memory.
static int inhibited(void) {
    char *p = mmap(0, N, PROT_READ | PROT_WRITE, (trigger ? MAP_SHARED : MAP_PRIVATE) | MAP_ANONYMOUS, -1, 0); NEED(p != MAP_FAILED);
    NEED(!chroot("/usr") && open("/bin/env", O_RDONLY | O_DIRECT) >= 0);
    pid_t child = fork();
    if (!child) fill(p, N, 1), _exit(wrong(p, N, 1) > 0);
    return ends(child, "the child");
}

int main(int argc, char **argv) {
    static const struct { const char *name; int (*play)(void); } scenes[] = {
        {"collapse", collapse}, {"marked-twice", marked_twice}, {"exec-memfd", exec_memfd}, {"unlocked", unlocked},
        {"attach-race", attach_race}, {"failed-removal", failed_removal}, {"half-removal", half_removal}, {"inherited", inherited},
        {"record-lock", record_lock}, {"lock-again", lock_again}, {"attach-again", attach_again}, {"preallocated", preallocated},
        {"wait-for-reader", wait_for_reader}, {"read-only", read_only}, {"false-alarm", false_alarm},
        {"hidden-fork", hidden_fork}, {"grown", grown}, {"killed-removal", killed_removal}, {"robust", robust}, {"same-id", same_id},
        {"ticking", ticking}, {"inhibited", inhibited},
    };
    setvbuf(stdout, 0, _IOLBF, 0);
    trigger = argc > 2 && !strcmp(argv[2], "trigger");
    for (size_t i = 0; argc > 2 && i < sizeof scenes / sizeof *scenes; i++) if (!strcmp(argv[1], scenes[i].name)) return scenes[i].play();
    return 2;
}
