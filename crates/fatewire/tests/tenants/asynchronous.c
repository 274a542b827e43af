/* asynchronous SCENE FILE OTHER: a call on a mapped file through AIO or io_uring is refused, or is done right.
 * OTHER is an ordinary file, and OUTSIDE is set if this process is not in the task. Without arguments it lists its scenes. */
#include "check.h"

#include "advise.h"
#include <linux/aio_abi.h>
#include <sys/sendfile.h>

enum { BYTES = 2 * MIB, PIECES = 1024, ROUNDS = 150 };
static int file, other, by_ring;
static aio_context_t context;

static struct iocb request(int fd, int writes, struct iovec *pieces, int count, size_t offset) {
    return (struct iocb){.aio_lio_opcode = writes ? IOCB_CMD_PWRITEV : IOCB_CMD_PREADV, .aio_fildes = fd,
                         .aio_buf = (uintptr_t)pieces, .aio_nbytes = count, .aio_offset = offset};
}

static long submit(struct iocb **calls, long count) {
    if (!context) MUST(!syscall(SYS_io_setup, PIECES, &context));
    long taken = syscall(SYS_io_submit, context, count, calls);
    return taken < 0 ? -errno : taken;
}

/* Maps a refusal to zero bytes. Outside the task no tracer checks a request, so the file's server refuses it later. */
static long unless_refused(long done) { return done == -EINVAL && getenv("OUTSIDE") ? 0 : done; }

static long result(void) {
    struct io_event done;
    MUST(syscall(SYS_io_getevents, context, 1, 1, &done, NULL) == 1);
    return unless_refused(done.res);
}

/* Makes one call, and returns its count of bytes, or zero if it is refused in the documented way. */
static long transfer(int fd, int writes, struct iovec *pieces, int count, size_t offset) {
    static Ring ring;
    if (!by_ring) {
        struct iocb call = request(fd, writes, pieces, count, offset);
        long taken = submit(&(struct iocb *){&call}, 1);
        MUST(taken == 1 || taken == -EINVAL);
        return taken == 1 ? result() : 0;
    }
    if (!ring.queues && syscall(SYS_io_uring_setup, 0, &ring.parameters) < 0 && errno == ENOSYS) return 0;
    if (!ring.queues) ring = open_ring(0);
    int code = writes ? IORING_OP_WRITEV : IORING_OP_READV;
    struct io_uring_sqe call = {.opcode = code, .fd = fd, .addr = (uintptr_t)pieces, .len = count, .off = offset};
    return unless_refused(ask_ring(&ring, call));
}

/* Checks that the file holds `done` bytes of `value`, followed by zeros. */
static void expect_written(int value, long done) {
    char *got = map(BYTES, 0);
    MUST(pread(file, got, BYTES, 0) == BYTES);
    for (long i = 1; i < BYTES; i++)
        if (i % PAGE && i != done && got[i] != got[i - 1]) WRONG("a write that gave %ld tore a page at byte %ld", done, i);
    MUST(done >= 0);
    for (long i = 0; i < BYTES; i++)
        if (got[i] != (i < done ? value : 0)) WRONG("byte %ld is %d after a write of %ld bytes", i, got[i], done);
}

static void a_skewed_write_changes_only_what_it_counts(void) {
    char *data = memset(map(BYTES + PAGE, 0), 7, BYTES + PAGE);
    expect_written(7, transfer(file, 1, &(struct iovec){data + 16, BYTES}, 1, 0));
}

static void a_skewed_read_puts_each_byte_in_its_place(void) {
    char *sent = map(BYTES, 0), *got = map(BYTES + PAGE, 0) + 16;
    for (int i = 0; i < BYTES; i++) sent[i] = mix(i);
    MUST(pwrite(file, sent, BYTES, 0) == BYTES);
    long done = transfer(file, 0, &(struct iovec){got, BYTES}, 1, 0);
    MUST(done >= 0 && !memcmp(sent, got, done));
}

static void many_buffers_tear_no_page(void) {
    char *page = map(PAGE, 0);
    struct iovec pieces[PIECES];
    for (int i = 0; i < PIECES; i++) pieces[i] = (struct iovec){page + 4 * i, 4};
    pid_t writer = fork();
    for (int round = 0; !writer; round++) {
        if (round == ROUNDS) _exit(0);
        memset(page, round, PAGE);
        MUST(transfer(file, 1, pieces, PIECES, 0) % PAGE == 0);
    }
    int status;
    while (!waitpid(writer, &status, WNOHANG)) MUST(pread(file, page, PAGE, 0) == PAGE && !memcmp(page, page + 1, PAGE - 1));
    MUST(!status);
}

/* The file's server inspects the caller's current system call. It must not mistake the `read` for part of the write. */
static void a_later_call_adds_nothing_to_a_write(void) {
    char *data = memset(map(PAGE, 0), 7, PAGE), *unrelated = memset(map(PAGE, 0), 9, PAGE);
    int ends[2];
    MUST(!pipe(ends));
    if (!fork()) usleep(300000), _exit(write(ends[1], "", 1) != 1);
    struct iovec piece = {data, 512};
    struct iocb call = request(file, 1, &piece, 1, 0);
    long taken = submit(&(struct iocb *){&call}, 1);
    MUST(read(ends[0], unrelated, PAGE) == 1);
    expect_written(7, taken == -EINVAL ? 0 : result());
}

static void aligned_calls_are_served(void) {
    char *data = memset(map(BYTES, 0), 7, BYTES);
    MUST(transfer(file, 1, &(struct iovec){data, BYTES}, 1, 0) == BYTES);
    expect_written(7, BYTES);
}

static void safe_calls_are_served(void) {
    char *data = memset(map(BYTES + PAGE, 0), 7, BYTES + PAGE);
    struct iovec pieces[PIECES];
    for (int i = 0; i < PIECES; i++) pieces[i] = (struct iovec){data + 16 * i, 16};
    MUST(transfer(other, 1, pieces, PIECES, 5) == 16 * PIECES);
    MUST(transfer(file, 1, pieces, 256, 0) == PAGE && transfer(file, 1, pieces, 257, PAGE - 16) == 0);
    MUST(transfer(file, 1, &(struct iovec){data + 16, MIB - PAGE}, 1, 0) == MIB - PAGE);
    expect_written(7, MIB - PAGE);
    MUST(transfer(file, 1, &(struct iovec){data + 16, BYTES - 16}, 1, 16) == BYTES - 16);
    expect_written(7, BYTES);
    struct iocb plain = {.aio_lio_opcode = IOCB_CMD_PREAD, .aio_fildes = file, .aio_buf = (uintptr_t)data, .aio_nbytes = BYTES};
    MUST(submit(&(struct iocb *){&plain}, 1) == 1 && result() == BYTES);
    plain.aio_buf += 16;
    MUST(submit(&(struct iocb *){&plain}, 1) == -EINVAL);
    plain.aio_fildes = 999;
    MUST(submit(&(struct iocb *){&plain}, 1) == -EBADF && submit(NULL, 1) == -EFAULT && submit(NULL, 0) == 0);
}

/* Each request is on its own page, and together they exceed the cap. The requests before the unsafe one are
 * submitted. */
static void a_batch_ends_before_its_first_unsafe_request(void) {
    char *data = memset(map(PAGE, 0), 7, PAGE), *requests = map(PIECES * PAGE, 0);
    struct iovec whole = {data, PAGE}, part = {data, 512};
    struct iocb *calls[PIECES];
    for (int i = 0; i < PIECES; i++) {
        calls[i] = (struct iocb *)(requests + i * PAGE);
        *calls[i] = request(file, 1, i == 1000 ? &part : &whole, 1, i / 2 * PAGE);
    }
    MUST(submit(calls, PIECES) == 1000 && submit(calls + 1000, PIECES - 1000) == -EINVAL);
    for (int i = 0; i < 1000; i++) MUST(result() == PAGE);
    expect_written(7, 500 * PAGE);
}

static void a_ring_from_elsewhere_takes_no_requests(void) {
    MUST(syscall(SYS_io_uring_enter, other, 0, 0, 0, NULL, 0) < 0 && errno == ENOSYS);
}

static void only_a_splice_that_touches_a_mapped_file_is_refused(void) {
    int ends[2];
    MUST(!pipe(ends) && pwrite(other, memset(map(BYTES, 0), 7, BYTES), BYTES, 0) == BYTES);
    MUST(sendfile(file, other, &(off_t){16}, MIB) < 0 && errno == EINVAL);
    MUST(sendfile(ends[1], file, &(off_t){0}, PAGE) < 0 && errno == EINVAL);
    MUST(sendfile(ends[1], other, &(off_t){0}, PAGE) == PAGE);
    MUST(splice(ends[0], NULL, file, NULL, PAGE, 0) < 0 && errno == EINVAL);
    MUST(splice(ends[0], NULL, other, NULL, PAGE, 0) == PAGE);
    MUST(sendfile(-1, other, NULL, PAGE) < 0 && errno == EBADF);
    expect_written(7, 0);
}

#define SCENE_BY(play, route) {#play "/" #route, play}
static const struct scene scenes[] = {
    SCENE_BY(a_skewed_write_changes_only_what_it_counts, AIO), SCENE_BY(a_skewed_write_changes_only_what_it_counts, RING),
    SCENE_BY(a_skewed_read_puts_each_byte_in_its_place, AIO), SCENE_BY(a_skewed_read_puts_each_byte_in_its_place, RING),
    SCENE_BY(many_buffers_tear_no_page, AIO), SCENE_BY(many_buffers_tear_no_page, RING),
    SCENE_BY(a_later_call_adds_nothing_to_a_write, AIO), SCENE_BY(safe_calls_are_served, AIO),
    SCENE_BY(a_batch_ends_before_its_first_unsafe_request, AIO), SCENE_BY(a_ring_from_elsewhere_takes_no_requests, RING),
    SCENE_BY(only_a_splice_that_touches_a_mapped_file_is_refused, AIO), SCENE_BY(aligned_calls_are_served, AIO),
};

int main(int count, char **arguments) {
    if (count == 4) {
        file = open(arguments[2], O_RDWR | O_DIRECT), other = open(arguments[3], O_RDWR | O_CREAT, 0600);
        MUST(other >= 0 && !fallocate(file, FALLOC_FL_ZERO_RANGE, 0, BYTES));
        by_ring = strstr(arguments[1], "/RING") != NULL;
    }
    if (PLAY(scenes, arguments[1])) puts("right");
}
