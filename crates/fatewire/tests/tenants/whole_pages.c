/* whole_pages FILE: reads and writes of a mapped file, in shapes that the kernel cuts in mid-page, keep pages whole. */
#include "check.h"

#include "advise.h"
#include <linux/aio_abi.h>

enum { BYTES = 2 * MIB, PIECES_MAX = 1024, ROUNDS = 150 };

struct shape {
    /* Where the buffer starts within its page, where the call starts in the file, and its length. */
    size_t skew, offset, bytes;
    /* The buffers that it is divided into, and whether it uses the descriptor's own position. */
    int pieces, seeks;
};

static const struct shape shapes[] = {
    {16, 0, BYTES, 1, 0},    {0, 100, BYTES - 100, 1, 0}, {16, 3000, BYTES - 5000, 1, 1},
    {0, 0, 1000000, 1000, 0}, {0, PAGE, PAGE, 1024, 1},
};

static void transfer(int file, struct shape shape, char *buffer, int writes) {
    struct iovec pieces[PIECES_MAX];
    size_t each = shape.bytes / shape.pieces;
    buffer += shape.skew;
    for (int i = 0; i < shape.pieces; i++) pieces[i] = (struct iovec){buffer + i * each, each};
    if (shape.seeks) MUST(lseek(file, shape.offset, SEEK_SET) >= 0);
    ssize_t done;
    if (shape.pieces > 1) done = (writes ? pwritev2 : preadv2)(file, pieces, shape.pieces, shape.seeks ? -1 : (off_t)shape.offset, 0);
    else if (shape.seeks) done = writes ? write(file, buffer, each) : read(file, buffer, each);
    else done = writes ? pwrite(file, buffer, each, shape.offset) : pread(file, buffer, each, shape.offset);
    MUST(done == (ssize_t)shape.bytes);
}

static void expect_whole(const char *data, size_t offset, size_t bytes) {
    for (size_t i = 1; i < bytes; i++)
        if ((offset + i) % PAGE && data[i] != data[i - 1]) WRONG("the page changes at byte %zu", offset + i);
}

/* The page in which the kernel first cuts a call of this shape. */
static size_t cut_page(struct shape shape) {
    size_t cut = shape.pieces == 1 ? MIB - shape.skew : 0;
    for (size_t pages = 0, each = shape.bytes / shape.pieces; shape.pieces > 1 && pages < 256; cut += each)
        pages += (cut % PAGE + each + PAGE - 1) / PAGE;
    return (shape.offset + cut) / PAGE * PAGE;
}

/* One process makes calls of this shape, while another reads or writes just the page in which they are cut. */
static void race(const char *path, struct shape shape, int writes) {
    int file = open(path, O_RDWR);
    char *buffer = map(BYTES + PAGE, 0), page[PAGE];
    MUST(pwrite(file, buffer, BYTES, 0) == BYTES);
    pid_t caller = fork();
    if (!caller) {
        for (int round = 0; round < ROUNDS; round++) {
            if (writes) memset(buffer, round, shape.bytes + shape.skew);
            transfer(file, shape, buffer, writes);
            expect_whole(buffer + shape.skew, shape.offset, shape.bytes);
        }
        _exit(0);
    }
    int status;
    for (int round = 0; !waitpid(caller, &status, WNOHANG); round++) {
        memset(page, round, PAGE);
        MUST((writes ? pread(file, page, PAGE, cut_page(shape)) : pwrite(file, page, PAGE, cut_page(shape))) == PAGE);
        expect_whole(page, cut_page(shape), PAGE);
    }
    MUST(!status && !close(file) && !munmap(buffer, BYTES + PAGE));
}

/* Every byte arrives where it belongs. */
static void round_trip(const char *path, struct shape shape) {
    int file = open(path, O_RDWR);
    char *sent = map(BYTES + PAGE, 0), *got = map(BYTES + PAGE, 0);
    for (size_t i = 0; i < shape.bytes; i++) sent[shape.skew + i] = mix(i + shape.bytes);
    transfer(file, shape, sent, 1);
    transfer(file, shape, got, 0);
    MUST(!memcmp(sent, got, BYTES + PAGE));
    MUST(pread(file, got, BYTES, 0) == BYTES && !memcmp(sent + shape.skew, got + shape.offset, shape.bytes));
}

/* Makes one call through a ring, or else through AIO. The server of the file cannot look at either. */
static long submit(int by_ring, int file, int writes, struct iovec *pieces, int count, size_t offset) {
    static Ring ring;
    static aio_context_t context;
    if (!context) ring = open_ring(0), MUST(!syscall(SYS_io_setup, 1, &context));
    if (by_ring) {
        int code = writes ? IORING_OP_WRITEV : IORING_OP_READV;
        return ask_ring(&ring, (struct io_uring_sqe){.opcode = code, .fd = file, .addr = (uintptr_t)pieces, .len = count, .off = offset});
    }
    struct iocb call = {.aio_lio_opcode = writes ? IOCB_CMD_PWRITEV : IOCB_CMD_PREADV, .aio_fildes = file,
                        .aio_buf = (uintptr_t)pieces, .aio_nbytes = count, .aio_offset = offset};
    struct io_event done;
    MUST(syscall(SYS_io_submit, context, 1, &(struct iocb *){&call}) == 1);
    MUST(syscall(SYS_io_getevents, context, 1, 1, &done, NULL) == 1);
    return done.res;
}

/* One process makes such calls with 1,024 buffers for one page, while another reads or writes that page. A call may
 * return short, but the part that it has done must be whole. */
static void race_unseen(const char *path, int by_ring, int writes) {
    int file = open(path, O_RDWR), status;
    char *page = map(PAGE, 0);
    volatile long *longest = mmap(NULL, PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    MUST(pwrite(file, page, PAGE, 0) == PAGE);
    pid_t caller = fork();
    if (!caller) {
        struct iovec pieces[PIECES_MAX];
        for (int i = 0; i < PIECES_MAX; i++) pieces[i] = (struct iovec){page + 4 * i, 4};
        for (int round = 0; round < ROUNDS; round++) {
            memset(page, round, PAGE);
            long done = submit(by_ring, file, writes, pieces, PIECES_MAX, 0);
            MUST(done > 0);
            expect_whole(page, 0, done);
            if (done > *longest) *longest = done;
        }
        _exit(0);
    }
    for (int round = 0; !waitpid(caller, &status, WNOHANG); round++) {
        memset(page, round, PAGE);
        MUST((writes ? pread(file, page, PAGE, 0) : pwrite(file, page, PAGE, 0)) == PAGE);
        expect_whole(page, 0, writes ? *longest : 0);
    }
    MUST(!status && !close(file));
}

/* Calls that only look like parts of one, because each begins where the last ended, are whole and see fresh data. */
static void append_unseen(const char *path, int by_ring) {
    int file = open(path, O_RDWR);
    char sent[PAGE], got[512];
    for (int at = 0; at < 2 * PAGE; at += 512) {
        memset(sent, at / 512 + 1, 512);
        MUST(submit(by_ring, file, 1, &(struct iovec){sent, 512}, 1, at) == 512);
    }
    for (int at = 0; at < 2 * PAGE; at += 512) {
        memset(sent, at / 512 + 100, 512);
        MUST(pwrite(file, sent, 512, at) == 512);
        MUST(submit(by_ring, file, 0, &(struct iovec){got, 512}, 1, at) == 512 && !memcmp(sent, got, 512));
    }
    MUST(!close(file));
}

int main(int count, char **arguments) {
    MUST(count == 2);
    for (size_t i = 0; i < sizeof shapes / sizeof *shapes; i++) {
        round_trip(arguments[1], shapes[i]);
        race(arguments[1], shapes[i], 1);
        race(arguments[1], shapes[i], 0);
    }
    for (int writes = 0; writes < 2; writes++) race_unseen(arguments[1], 0, writes);
    race_unseen(arguments[1], 1, 0);
    for (int by_ring = 0; by_ring < 2; by_ring++) append_unseen(arguments[1], by_ring);
    puts("right");
}
