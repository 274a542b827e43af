/* Gives `madvise` advice by each of its three routes to the kernel: madvise, process_madvise and io_uring. */
#include <linux/io_uring.h>
#include <sys/uio.h>

enum { BY_MADVISE, BY_PIDFD, BY_RING, ROUTES };

typedef struct { int fd; struct io_uring_params parameters; char *queues; struct io_uring_sqe *request; } Ring;

static inline Ring open_ring(unsigned flags) {
    Ring ring = {.parameters.flags = flags};
    MUST((ring.fd = syscall(SYS_io_uring_setup, 1, &ring.parameters)) >= 0);
    ring.queues = mmap(NULL, PAGE, RW, MAP_SHARED, ring.fd, IORING_OFF_SQ_RING);
    ring.request = mmap(NULL, PAGE, RW, MAP_SHARED, ring.fd, IORING_OFF_SQES);
    MUST(ring.queues != MAP_FAILED && ring.request != MAP_FAILED);
    return ring;
}

/* Makes one request, and returns its result. */
static inline int ask_ring(Ring *ring, struct io_uring_sqe request) {
    struct io_cqring_offsets *answers = &ring->parameters.cq_off;
    unsigned *head = (unsigned *)(ring->queues + answers->head), *tail = (unsigned *)(ring->queues + answers->tail);
    *ring->request = request;
    __atomic_fetch_add((unsigned *)(ring->queues + ring->parameters.sq_off.tail), 1, __ATOMIC_RELEASE);
    MUST(syscall(SYS_io_uring_enter, ring->fd, 1, 0, 0, NULL, 0) == 1);
    while (__atomic_load_n(tail, __ATOMIC_ACQUIRE) == *head)
        syscall(SYS_io_uring_enter, ring->fd, 0, 1, IORING_ENTER_GETEVENTS, NULL, 0);
    int result = ((struct io_uring_cqe *)(ring->queues + answers->cqes))[*head % ring->parameters.cq_entries].res;
    __atomic_fetch_add(head, 1, __ATOMIC_RELEASE);
    return result;
}

/* Returns zero, or -1 with errno set. Before Linux 6.13, process_madvise accepts only advice that changes no
 * contents. */
static inline int advise_by(int route, void *start, size_t bytes, int advice) {
    if (route == BY_MADVISE) return madvise(start, bytes, advice);
    int error;
    if (route == BY_PIDFD) {
        int self = syscall(SYS_pidfd_open, getpid(), 0);
        error = syscall(SYS_process_madvise, self, &(struct iovec){start, bytes}, 1, advice, 0) < 0 ? errno : 0;
        close(self);
    } else {
        Ring ring = open_ring(0);
        error = -ask_ring(&ring, (struct io_uring_sqe){.opcode = IORING_OP_MADVISE, .addr = (uintptr_t)start, .len = bytes, .fadvise_advice = advice});
        munmap(ring.queues, PAGE), munmap(ring.request, PAGE), close(ring.fd);
    }
    errno = error;
    return error ? -1 : 0;
}
