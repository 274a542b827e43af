// Preloaded, it makes each fdatasync take 15 ms longer, as on a spinning disk.
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
    usleep(15000);
    return syscall(SYS_fdatasync, fd);
}
