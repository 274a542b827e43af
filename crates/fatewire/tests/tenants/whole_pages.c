/* whole_pages FILE: checks that reads and writes of a mapped file keep pages whole, even if FUSE splits them in mid-
 * page. */
#include "check.h"
#include <sys/uio.h>

enum { BYTES = 2 * MIB, PIECES_MAX = 1024, ROUNDS = 150 };

struct shape {
    /* Where the buffer starts within its page, where the call starts in the file, and its length. */
    size_t skew, offset, bytes;
    /* How many buffers the call has, and whether it uses the descriptor's position in place of an explicit offset. */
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

/* The file offset of the page in which FUSE first splits a call of this shape. */
static size_t cut_page(struct shape shape) {
    size_t cut = shape.pieces == 1 ? MIB - shape.skew : 0;
    for (size_t pages = 0, each = shape.bytes / shape.pieces; shape.pieces > 1 && pages < 256; cut += each)
        pages += (cut % PAGE + each + PAGE - 1) / PAGE;
    return (shape.offset + cut) / PAGE * PAGE;
}

/* One process makes calls of this shape, while another reads or writes only the page in which FUSE splits them. */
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

/* Checks that a write and a read of this shape put every byte at the right offset. */
static void round_trip(const char *path, struct shape shape) {
    int file = open(path, O_RDWR);
    char *sent = map(BYTES + PAGE, 0), *got = map(BYTES + PAGE, 0);
    for (size_t i = 0; i < shape.bytes; i++) sent[shape.skew + i] = mix(i + shape.bytes);
    transfer(file, shape, sent, 1);
    transfer(file, shape, got, 0);
    MUST(!memcmp(sent, got, BYTES + PAGE));
    MUST(pread(file, got, BYTES, 0) == BYTES && !memcmp(sent + shape.skew, got + shape.offset, shape.bytes));
}

int main(int count, char **arguments) {
    MUST(count == 2);
    for (size_t i = 0; i < sizeof shapes / sizeof *shapes; i++) {
        round_trip(arguments[1], shapes[i]);
        race(arguments[1], shapes[i], 1);
        race(arguments[1], shapes[i], 0);
    }
    puts("right");
}
