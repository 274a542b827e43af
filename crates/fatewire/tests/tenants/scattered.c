/* Writes to scattered pages by one route while they are being evicted, and prints "right" if no write was lost.
 * Usage: scattered ROUTE FILE, with 1 MiB of local memory. The routes that end in "outside" need a helper that runs
 * outside the task, in the same folder: scattered helper FILE. */
#include "check.h"
#include "advise.h"
#include <sys/socket.h>
#include <sys/un.h>

enum { THREADS = 4, PAGES = 1024, TAGS = 64, AT_ONCE = 16, ROUNDS = 1500 };

static char *memory;
static uint64_t tags[PAGES];
static int file;
static pid_t owner;
static const struct sockaddr_un helper_address = {AF_UNIX, "scattered.socket"};

/* A route writes the tags from `first` on into the pages. The file holds pages tagged 1 to TAGS, in order. */
typedef void Route(struct iovec *pages, uint64_t first);

static void store(struct iovec *pages, uint64_t first) {
    for (int i = 0; i < AT_ONCE; i++) stamp(pages[i].iov_base, first + i);
}

/* The stores are spread over time, so that some come between a page's copy and its removal. */
static void store_slowly(struct iovec *pages, uint64_t first) {
    for (int word = 0; word < WORDS; word++)
        for (int i = 0; i < AT_ONCE; i++) ((volatile uint64_t *)pages[i].iov_base)[word] = (first + i) * (2 * word + 1);
}

static void read_directly(struct iovec *pages, uint64_t first) {
    MUST(preadv(file, pages, AT_ONCE, (first - 1) * PAGE) == AT_ONCE * PAGE);
}

static Ring *own_ring(void) {
    static __thread Ring ring;
    if (!ring.queues) ring = open_ring(0);
    return &ring;
}

static void read_by_ring(struct iovec *pages, uint64_t first) {
    struct io_uring_sqe request = {.opcode = IORING_OP_READV, .fd = file, .addr = (uintptr_t)pages, .len = AT_ONCE, .off = (first - 1) * PAGE};
    MUST(ask_ring(own_ring(), request) == AT_ONCE * PAGE);
}

/* The kernel does not mark pages dirty when it reads into registered buffers. */
static void read_into_registered_buffers(struct iovec *pages, uint64_t first) {
    Ring *ring = own_ring();
    MUST(!syscall(SYS_io_uring_register, ring->fd, IORING_REGISTER_BUFFERS, pages, AT_ONCE));
    for (int i = 0; i < AT_ONCE; i++) {
        struct io_uring_sqe request = {.opcode = IORING_OP_READ_FIXED, .fd = file, .addr = (uintptr_t)pages[i].iov_base,
                                       .len = PAGE, .off = (first + i - 1) * PAGE, .buf_index = i};
        MUST(ask_ring(ring, request) == PAGE);
    }
    MUST(!syscall(SYS_io_uring_register, ring->fd, IORING_UNREGISTER_BUFFERS, NULL, 0));
}

/* The route of the helper, which writes into the task's memory from outside. */
static void write_to_owner(struct iovec *pages, uint64_t first) {
    static __thread uint64_t source[AT_ONCE][WORDS];
    for (int i = 0; i < AT_ONCE; i++) stamp(source[i], first + i);
    MUST(process_vm_writev(owner, &(struct iovec){source, sizeof source}, 1, pages, AT_ONCE, 0) == sizeof source);
}

static void check(int page) {
    uint64_t copy[WORDS];
    struct iovec remote = {memory + page * PAGE, PAGE};
    if (owner) MUST(process_vm_readv(owner, &(struct iovec){copy, PAGE}, 1, &remote, 1, 0) == PAGE);
    expect(owner ? copy : remote.iov_base, tags[page], "after an eviction");
}

static Route *route;

/* Each thread owns every fourth page and visits them at random, so that neither read-ahead nor victims form runs. */
static void *hammer(void *number) {
    uint64_t random = (uintptr_t)number + 1;
    for (int round = 0; round < ROUNDS; round++) {
        struct iovec pages[AT_ONCE];
        uint64_t first = 1 + (random = mix(random)) % (TAGS - AT_ONCE), start = random >> 8, step = random >> 32 | 1;
        for (int i = 0; i < AT_ONCE; i++) {
            int page = (start + i * step) % (PAGES / THREADS) * THREADS + (uintptr_t)number;
            if (i % 2) check(page);
            pages[i] = (struct iovec){memory + page * PAGE, PAGE};
            tags[page] = first + i;
        }
        route(pages, first);
    }
    return NULL;
}

static void run(Route *chosen) {
    pthread_t threads[THREADS];
    route = chosen;
    for (uintptr_t i = 0; i < THREADS; i++) MUST(!pthread_create(&threads[i], NULL, hammer, (void *)i));
    for (int i = 0; i < THREADS; i++) MUST(!pthread_join(threads[i], NULL));
    for (int page = 0; page < PAGES; page++) check(page);
}

/* Keeps asking the kernel to reclaim the pages, as memory pressure on the host would. */
static void *page_out_for_ever(void *unused) {
    for (;; usleep(50)) MUST(!madvise(memory, PAGES * PAGE, MADV_PAGEOUT));
    return unused;
}

static int open_tagged_file(const char *name) {
    char *source = mmap(NULL, TAGS * PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int i = 0; i < TAGS; i++) stamp(source + i * PAGE, i + 1);
    int opened = open(name, O_RDWR | O_DIRECT);
    MUST(pwrite(opened, source, TAGS * PAGE, 0) == TAGS * PAGE && !fsync(opened));
    return opened;
}

/* Sends or receives the descriptor `file`. */
static void pass_file(int stream, int sends) {
    union { struct cmsghdr header; char bytes[CMSG_SPACE(sizeof file)]; } control = {
        .header = {.cmsg_len = CMSG_LEN(sizeof file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
    char byte = 0;
    struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    memcpy(CMSG_DATA(&control.header), &file, sizeof file);
    MUST((sends ? sendmsg(stream, &message, 0) : recvmsg(stream, &message, 0)) == 1);
    memcpy(&file, CMSG_DATA(&control.header), sizeof file);
}

/* The helper's loop: sends the file to each caller, and writes to the caller's memory if it sends an address. */
static void help(const char *name) {
    int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    file = open_tagged_file(name);
    MUST(!bind(listener, (const struct sockaddr *)&helper_address, sizeof helper_address) && !listen(listener, 1));
    for (int stream; (stream = accept(listener, NULL, NULL)) >= 0; close(stream)) {
        struct ucred caller;
        MUST(!getsockopt(stream, SOL_SOCKET, SO_PEERCRED, &caller, &(socklen_t){sizeof caller}));
        pass_file(stream, 1);
        if (read(stream, &memory, sizeof memory) != sizeof memory) continue;
        owner = caller.pid;
        run(write_to_owner);
        MUST(write(stream, tags, sizeof tags) == sizeof tags);
    }
}

static int call_helper(void) {
    int stream = socket(AF_UNIX, SOCK_STREAM, 0);
    for (int attempt = 0; connect(stream, (const struct sockaddr *)&helper_address, sizeof helper_address); attempt++) MUST(attempt < 6000), usleep(10000);
    pass_file(stream, 0);
    return stream;
}

int main(int count, char **arguments) {
    MUST(count == 3);
    const char *name = arguments[1];
    memory = map(PAGES * PAGE, 0);
    if (!strcmp(name, "helper")) {
        help(arguments[2]);
    } else if (!strcmp(name, "stores")) {
        run(store_slowly);
    } else if (!strcmp(name, "stores_after_a_fork")) {
        run(store);
        pid_t child = fork();
        run(store_slowly);
        if (!child) _exit(0);
        reap(child);
    } else if (!strcmp(name, "direct_reads_from_outside")) {
        close(call_helper());
        run(read_directly);
    } else if (!strcmp(name, "writes_from_outside")) {
        int stream = call_helper();
        prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
        MUST(write(stream, &memory, sizeof memory) == sizeof memory && recv(stream, tags, sizeof tags, MSG_WAITALL) == sizeof tags);
        for (int page = 0; page < PAGES; page++) check(page);
    } else {
        pthread_t thread;
        file = open_tagged_file(arguments[2]);
        if (!strcmp(name, "direct_reads_under_pressure")) MUST(!pthread_create(&thread, NULL, page_out_for_ever, NULL));
        run(!strcmp(name, "ring") ? read_by_ring : !strcmp(name, "registered_buffers") ? read_into_registered_buffers : read_directly);
    }
    puts("right");
}
