/* Processes that check and change one piece of shared memory in many ways, until stdin closes.
 *
 *     sharers anonymous|segment SCRATCH_FILE
 *     sharers outside PID ADDRESS
 *
 * The first form prints `at` with its pid and an address, and then `ok` and the time at which each round began. The second
 * form runs outside the task, and uses the blocks at that address through `process_vm_writev` and `process_vm_readv`.
 * Either prints `WRONG` for a bad page or a failed call. With `--spoil` the program puts back an old page itself. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, SPAN = 64, BLOCKS = 96, OUTSIDE_BLOCKS = 32, WORKERS = 3, THREADS = 2, VISITS = 8 };
enum Way { STORE, DIRECT, ASYNCHRONOUS, VM_CALL, MEMORY_FILE, ALIAS, REMOVAL, WAYS };

/* A block's lock is in the paged memory too, so its futex is evicted with the rest. */
typedef struct {
    uint64_t pages[SPAN][WORDS];
    _Alignas(PAGE) pthread_mutex_t lock;
} Block;

static Block *blocks;
/* This mapping is too small to be paged, so it cannot go stale together with a page. Version zero is a removed page. */
static struct {
    uint64_t versions[BLOCKS + OUTSIDE_BLOCKS][SPAN];
    atomic_ullong last_version;
    atomic_bool stop;
} *model;
static int scratch;
static _Thread_local _Alignas(PAGE) uint64_t buffer[SPAN][WORDS];

#define MUST(condition) ((condition) ? (void)0 : fail(#condition))

static void fail(const char *what) {
    dprintf(1, "WRONG %s: %s\n", what, strerror(errno));
    _exit(3);
}

static long long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static void draw(uint64_t *image, uint64_t version) {
    uint64_t word = version;
    for (size_t i = 0; i < WORDS; i++) image[i] = version ? word = (word ^ word >> 29) * 0x9e3779b97f4a7c15 + 1 : 0;
}

static void check(uint64_t (*pages)[WORDS], const uint64_t *versions, size_t count) {
    for (size_t i = 0; i < count; i++) {
        uint64_t image[WORDS];
        draw(image, versions[i]);
        if (!memcmp(image, pages[i], PAGE)) continue;
        dprintf(1, "WRONG page of version %lu, written in way %lu\n", versions[i], versions[i] % WAYS);
        _exit(3);
    }
}

/* Fills `buffer` with new versions. Each version's remainder tells which way wrote it. */
static void renew(uint64_t *versions, size_t count, enum Way way) {
    for (size_t i = 0; i < count; i++) draw(buffer[i], versions[i] = ++model->last_version * WAYS + way);
}

/* Moves bytes between `buffer` and `shared` in one way. `offset` is a part of the scratch file that the caller has locked. */
static void transfer(enum Way way, int is_write, void *shared, ssize_t length, off_t offset, aio_context_t context) {
    void *from = is_write ? buffer : shared, *to = is_write ? shared : buffer;
    if (way == DIRECT) {
        MUST(pwrite(scratch, from, length, offset) == length && pread(scratch, to, length, offset) == length);
    } else if (way == ASYNCHRONOUS) {
        struct iocb read = {.aio_fildes = scratch, .aio_buf = (uintptr_t)to, .aio_nbytes = length, .aio_offset = offset};
        struct iocb *list = &read;
        struct io_event done;
        MUST(pwrite(scratch, from, length, offset) == length && syscall(SYS_io_submit, context, 1, &list) == 1);
        MUST(syscall(SYS_io_getevents, context, 1, 1, &done, NULL) == 1 && done.res == length);
    } else if (way == VM_CALL) {
        struct iovec near = {buffer, length}, far = {shared, length};
        MUST((is_write ? process_vm_writev : process_vm_readv)(getppid(), &near, 1, &far, 1, 0) == length);
    } else if (way == MEMORY_FILE) {
        int file = open("/proc/self/mem", O_RDWR);
        off_t address = (uintptr_t)shared;
        MUST((is_write ? pwrite(file, buffer, length, address) : pread(file, buffer, length, address)) == length);
        close(file);
    } else if (way == ALIAS) {
        void *alias = mremap(shared, 0, length, MREMAP_MAYMOVE);
        MUST(alias != MAP_FAILED);
        transfer(DIRECT, is_write, alias, length, offset, context);
        MUST(!munmap(alias, length));
    } else {
        memcpy(to, from, length);
    }
}

static void visit(unsigned *seed, aio_context_t context) {
    size_t number = rand_r(seed) % BLOCKS, first = rand_r(seed) % SPAN, count = 1 + rand_r(seed) % (SPAN - first);
    uint64_t *versions = &model->versions[number][first];
    void *shared = blocks[number].pages[first];
    off_t offset = number * SPAN * PAGE;
    MUST(!pthread_mutex_lock(&blocks[number].lock));
    enum Way way = rand_r(seed) % WAYS;
    if (rand_r(seed) % 2) {
        transfer(way, 0, shared, count * PAGE, offset, context);
        check(buffer, versions, count);
    } else if (way == REMOVAL) {
        MUST(!madvise(shared, count * PAGE, MADV_REMOVE));
        memset(versions, 0, count * sizeof *versions);
    } else {
        renew(versions, count, way);
        transfer(way, 1, shared, count * PAGE, offset, context);
        check(shared, versions, count);
    }
    if (rand_r(seed) % 8 == 0) MUST(!madvise(shared, count * PAGE, MADV_DONTNEED));
    if (rand_r(seed) % 8 == 0) {
        MUST(!mprotect(shared, count * PAGE, PROT_READ) && !mprotect(shared, count * PAGE, PROT_READ | PROT_WRITE));
    }
    MUST(!pthread_mutex_unlock(&blocks[number].lock));
}

static void *work(void *unused) {
    unsigned seed = gettid();
    aio_context_t context = 0;
    MUST(!syscall(SYS_io_setup, 1, &context));
    for (int rounds = 1 + rand_r(&seed) % 20; rounds && !model->stop; rounds--) {
        long long began = now();
        for (size_t i = 0; i < VISITS; i++) visit(&seed, context);
        dprintf(1, "ok %lld\n", began);
    }
    return unused;
}

static void start_worker(void) {
    pid_t child = fork();
    MUST(child >= 0);
    if (child) return;
    pthread_t threads[THREADS];
    for (size_t i = 0; i < THREADS; i++) MUST(!pthread_create(&threads[i], NULL, work, NULL));
    for (size_t i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    _exit(0);
}

static void *map_shared(const char *kind, size_t length) {
    if (!strcmp(kind, "segment")) {
        int id = shmget(IPC_PRIVATE, length, 0600);
        void *start = shmat(id, NULL, 0);
        MUST(!shmctl(id, IPC_RMID, NULL) && start != MAP_FAILED);
        return start;
    }
    void *start = mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    MUST(start != MAP_FAILED);
    return start;
}

static int is_input_open(int milliseconds) {
    struct pollfd input = {.fd = 0, .events = POLLIN};
    return !poll(&input, 1, milliseconds);
}

/* A call may fail only because the target has been killed, which the caller judges from exit status 5. */
static int write_from_outside(pid_t target, Block *far_blocks) {
    for (size_t visits = 0; is_input_open(0); visits++) {
        size_t number = rand() % OUTSIDE_BLOCKS;
        struct iovec near = {buffer, sizeof buffer}, far = {far_blocks[number].pages, sizeof buffer};
        if (process_vm_readv(target, &near, 1, &far, 1, 0) != sizeof buffer) return 5;
        check(buffer, model->versions[number], SPAN);
        number = rand() % OUTSIDE_BLOCKS;
        far.iov_base = far_blocks[number].pages;
        renew(model->versions[number], SPAN, VM_CALL);
        if (process_vm_writev(target, &near, 1, &far, 1, 0) != sizeof buffer) return 5;
        if (visits % VISITS == 0) dprintf(1, "ok %lld\n", now());
    }
    return 0;
}

int main(int count, char **arguments) {
    MUST(count > 1);
    model = map_shared("anonymous", sizeof *model);
    if (count == 4) return write_from_outside(atoi(arguments[2]), (Block *)strtoull(arguments[3], NULL, 16));
    blocks = map_shared(arguments[1], (BLOCKS + OUTSIDE_BLOCKS) * sizeof *blocks);
    pthread_mutexattr_t shared;
    pthread_mutexattr_init(&shared);
    pthread_mutexattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
    for (size_t number = 0; number < BLOCKS; number++) {
        pthread_mutex_init(&blocks[number].lock, &shared);
        renew(model->versions[number], SPAN, STORE);
        memcpy(blocks[number].pages, buffer, sizeof buffer);
    }
    if (!strcmp(arguments[1], "--spoil")) {
        draw(blocks[0].pages[0], 1);
    } else {
        MUST(count == 3 && (scratch = open(arguments[2], O_RDWR | O_CREAT | O_DIRECT, 0600)) >= 0);
        dprintf(1, "at %d %p\n", getpid(), (void *)&blocks[BLOCKS]);
        for (size_t i = 0; i < WORKERS; i++) start_worker();
    }
    for (int status; wait(&status) > 0;) {
        model->stop = !is_input_open(0);
        /* A worker is killed only when the whole task is being ended. */
        if (status == SIGKILL) pause();
        if (status) return 3;
        if (!model->stop) start_worker();
    }
    for (size_t number = 0; number < BLOCKS; number++) check(blocks[number].pages, model->versions[number], SPAN);
    return 0;
}
