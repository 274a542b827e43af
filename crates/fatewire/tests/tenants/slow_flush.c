/* A library to preload, with which every flush takes 1.2 s longer while the file named by SLOW_FLUSH exists. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
    if (!access(getenv("SLOW_FLUSH"), F_OK)) usleep(1200 * 1000);
    return (int)syscall(SYS_fdatasync, fd);
}
