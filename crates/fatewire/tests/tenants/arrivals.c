/* A descriptor for direct I/O comes from outside a task, which reads through it at once while it pages.
 *   arrivals send FILE COMMAND...   runs the command with a socket as descriptor 9, and sends the descriptor when asked
 *   arrivals receive                is that command */
#include "check.h"

#include "advise.h"
#include <sys/socket.h>

enum { COUNT = 1024, SOCKET = 9 };

static int pass(int socket, int file) {
    char byte = 0, control[CMSG_SPACE(sizeof file)];
    struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    struct cmsghdr *rights = CMSG_FIRSTHDR(&message);
    *rights = (struct cmsghdr){.cmsg_len = CMSG_LEN(sizeof file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    memcpy(CMSG_DATA(rights), &file, sizeof file);
    MUST((file < 0 ? recvmsg(socket, &message, 0) : sendmsg(socket, &message, 0)) == 1);
    return memcpy(&file, CMSG_DATA(rights), sizeof file), file;
}

static int send_when_asked(const char *path, char **command) {
    int ends[2], file = open(path, O_RDWR | O_CREAT | O_DIRECT | O_CLOEXEC, 0600);
    char *source = map(COUNT * PAGE, 0);
    for (int i = 0; i < COUNT; i++) stamp(source + i * PAGE, i + 1);
    MUST(pwrite(file, source, COUNT * PAGE, 0) == COUNT * PAGE && !socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    pid_t child = fork();
    if (child == 0) MUST(dup2(ends[1], SOCKET) == SOCKET && !execvp(command[0], command));
    MUST(!close(ends[1]) && read(ends[0], source, 1) == 1);
    pass(ends[0], file);
    return reap(child), 0;
}

static void *push(void *memory) {
    for (size_t round = 1;; round++) memset(memory, round, COUNT * PAGE);
    return NULL;
}

static int receive_and_read(void) {
    char *target = map(COUNT * PAGE, 0);
    pthread_t pusher;
    Ring ring = open_ring(0);
    MUST(!pthread_create(&pusher, NULL, push, map(COUNT * PAGE, 0)));
    memset(target, 0x55, COUNT * PAGE);
    MUST(write(SOCKET, "", 1) == 1);
    int file = pass(SOCKET, -1);
    MUST(pread(file, target, COUNT * PAGE, 0) == COUNT * PAGE);
    for (int i = 0; i < COUNT; i++) expect(target + i * PAGE, i + 1, "after a direct read");
    /* On a host with NFS mounted, a ring could open a file for direct I/O unseen, so the pager must forbid opening. */
    int opened = ask_ring(&ring, (struct io_uring_sqe){.opcode = IORING_OP_OPENAT, .fd = AT_FDCWD, .addr = (uintptr_t)"/"});
    MUST(!getenv("FATEWIRE_TEST_NFS") || opened == -EACCES);
    /* The pager must then forbid receiving too. The request names no socket, so on other hosts it fails with EBADF. */
    struct msghdr message = {0};
    int received = ask_ring(&ring, (struct io_uring_sqe){.opcode = IORING_OP_RECVMSG, .fd = -1, .addr = (uintptr_t)&message});
    MUST(received == (opened == -EACCES ? -EACCES : -EBADF));
    /* A ring keeps a registered file open after its descriptor has been closed, so eviction must not resume. */
    MUST(!syscall(SYS_io_uring_register, ring.fd, IORING_REGISTER_FILES, &file, 1) && !close(file));
    unsigned char is_local[COUNT];
    for (int tenth = 0; getenv("FATEWIRE_TEST_NFS") && tenth < 30; tenth++, usleep(100000)) {
        MUST(!munmap(memset(map(COUNT * PAGE, 0), 1, COUNT * PAGE), COUNT * PAGE));
        MUST(!mincore(target, COUNT * PAGE, is_local));
        if (memchr(is_local, 0, COUNT)) WRONG("a page was evicted %d tenths of a second after the close", tenth);
    }
    memset(target, 0x55, COUNT * PAGE);
    struct io_uring_sqe fixed = {.opcode = IORING_OP_READ, .flags = IOSQE_FIXED_FILE, .addr = (uintptr_t)target, .len = COUNT * PAGE};
    MUST(ask_ring(&ring, fixed) == COUNT * PAGE);
    for (int i = 0; i < COUNT; i++) expect(target + i * PAGE, i + 1, "after a direct read of a registered file");
    return puts("right"), 0;
}

int main(int count, char **arguments) { return count > 3 ? send_when_asked(arguments[2], arguments + 3) : receive_and_read(); }
