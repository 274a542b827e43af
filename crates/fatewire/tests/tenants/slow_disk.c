/* A library to preload, which makes each fdatasync take a second longer while the file named by SLOW_DISK exists. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
    if (!access(getenv("SLOW_DISK"), F_OK)) sleep(1);
    return syscall(SYS_fdatasync, fd);
}
