/* A descriptor passes over a Unix socket between a task and a process outside it. From then on a direct read could begin
 * unseen, so no page may be evicted. Usage: handover SCENE FILE FATEWIRE..., which runs itself inside. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/io_uring.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
#define MUST(c) ((c) ? (void)0 : (printf("SETUP line %d: %s (%m)\n", __LINE__, #c), exit(2)))
enum { PAGES = 4096, SOCKET = 9 };
/* Makes one request through a new ring, and returns its result or the error of the set-up. */
static int ask_ring(unsigned flags, struct io_uring_sqe request) {
    struct io_uring_params layout = {.flags = flags};
    int ring = syscall(SYS_io_uring_setup, 1, &layout);
    if (ring < 0) return -errno;
    char *queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    *(struct io_uring_sqe *)mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES) = request;
    *(unsigned *)(queues + layout.sq_off.tail) = 1;
    MUST(syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS | IORING_ENTER_SQ_WAKEUP, 0, 0) == 1);
    return ((struct io_uring_cqe *)(queues + layout.cq_off.cqes))->res;
}
static int uses_ring;
/* Returns whether the descriptor has passed. Only a ring may refuse. */
static int pass(int socket, int file) {
    char byte = 0, control[CMSG_SPACE(sizeof file)];
    struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    *CMSG_FIRSTHDR(&message) = (struct cmsghdr){.cmsg_len = CMSG_LEN(sizeof file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), &file, sizeof file);
    struct io_uring_sqe request = {.opcode = file < 0 ? IORING_OP_RECVMSG : IORING_OP_SENDMSG, .fd = socket, .addr = (long)&message};
    int result = uses_ring ? ask_ring(0, request) : file < 0 ? recvmsg(socket, &message, 0) : sendmsg(socket, &message, 0);
    return MUST(result == 1 || (uses_ring && result == -EACCES)), result == 1;
}
static int evicted(void) {
    unsigned char is_local[PAGES];
    char *memory = mmap(0, PAGES * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    int count = 0;
    MUST(!mincore(memset(memory, 1, PAGES * 4096), PAGES * 4096, is_local) && !munmap(memory, PAGES * 4096));
    for (int i = 0; i < PAGES; i++) count += !is_local[i];
    return count;
}
static int inside(char *scene, char *path) {
    MUST(evicted() > 0);
    if (!strcmp(scene, "loses")) {
        int ids[] = {getpid(), open(path, O_RDONLY)};
        MUST(write(SOCKET, ids, sizeof ids) == sizeof ids && read(SOCKET, ids, 1) == 1);
        return evicted() > 0;
    }
    /* Node makes do without such a ring, but not with one that cannot open files. */
    if (!strcmp(scene, "polls")) return ask_ring(IORING_SETUP_SQPOLL, (struct io_uring_sqe){.opcode = IORING_OP_OPENAT, .addr = (long)"/"}) == -EACCES;
    /* The kernel loads NFS now. Its list of file systems is a mock. */
    if (!strcmp(scene, "gives_after_a_load")) MUST(write(open("kinds", O_WRONLY | O_APPEND), "nodev\tnfs4\n", 11) == 11), usleep(100000);
    uses_ring = !!strstr(scene, "ring");
    /* With a timeout, the tracer resumes the call after the ignored signal. */
    if (!strcmp(scene, "takes_late")) MUST(!setsockopt(SOCKET, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){60, 0}, sizeof(struct timeval)));
    MUST(write(SOCKET, "", 1) == 1), signal(SIGALRM, SIG_IGN), ualarm(100000, 0);
    if (!pass(SOCKET, strstr(scene, "gives") ? open(path, O_RDONLY) : -1)) return read(SOCKET, &(char){0}, !strstr(scene, "gives")) < 0;
    int count = evicted();
    return printf("%d pages were evicted\n", count), count > 0;
}
int main(int count, char **given) {
    int ends[2], status;
    if (count == 3) return inside(given[1], given[2]);
    MUST(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    if (!fork()) MUST(dup2(ends[1], SOCKET) == SOCKET && !execvp(given[3], given + 3));
    if (!strcmp(given[1], "loses")) {
        int ids[2];
        MUST(!close(ends[1]) && read(ends[0], ids, sizeof ids) == sizeof ids);
        MUST(!fcntl(syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, ids[0], 0), ids[1], 0), F_SETFL, O_DIRECT));
        MUST(write(ends[0], "", 1) == 1);
        return wait(&status), WEXITSTATUS(status);
    }
    if (!strcmp(given[1], "polls")) return wait(&status), WEXITSTATUS(status);
    MUST(!close(ends[1]) && read(ends[0], &status, 1) == 1), usleep(500000);
    /* Whoever keeps a copy can set the flag later. */
    if (!strstr(given[1], "gives")) pass(ends[0], open(given[2], strcmp(given[1], "takes_plain") ? O_RDONLY | O_DIRECT : O_RDONLY));
    return wait(&status), WEXITSTATUS(status);
}
