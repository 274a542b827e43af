/* A library to preload, which gives one file a bad sector.
 *
 * BAD_SECTOR is "MODE OFFSET BYTES PATH". In mode r, reads of those bytes fail. In mode w, writes fail too. Mode s is
 * like a real disk behind the page cache: a direct write fails at once, and any other fails the next fdatasync. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static char mode, path[4096];
static long first, bytes;
static _Atomic int write_was_lost;

__attribute__((constructor)) static void configure(void) {
    if (sscanf(getenv("BAD_SECTOR"), "%c %ld %ld %4095s", &mode, &first, &bytes, path) != 4) abort();
}

static int is_bad(int fd, off_t offset, size_t length) {
    struct stat wanted, found;
    return offset < first + bytes && offset + (off_t)length > first && !stat(path, &wanted) && !fstat(fd, &found) &&
           found.st_dev == wanted.st_dev && found.st_ino == wanted.st_ino;
}

static int fail(void) {
    errno = EIO;
    return -1;
}

ssize_t pread64(int fd, void *buffer, size_t length, off64_t offset) {
    return is_bad(fd, offset, length) ? fail() : syscall(SYS_pread64, fd, buffer, length, offset);
}

ssize_t pwrite64(int fd, const void *buffer, size_t length, off64_t offset) {
    if (mode != 'r' && is_bad(fd, offset, length)) {
        if (mode == 'w' || fcntl(fd, F_GETFL) & O_DIRECT) return fail();
        write_was_lost = 1;
    }
    return syscall(SYS_pwrite64, fd, buffer, length, offset);
}

int fdatasync(int fd) {
    if (write_was_lost && is_bad(fd, first, 1)) {
        write_was_lost = 0;
        return fail();
    }
    return syscall(SYS_fdatasync, fd);
}
