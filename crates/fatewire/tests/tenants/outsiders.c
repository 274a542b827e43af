/* outsiders SCENE FILE: nothing is evicted while a direct read that the pager cannot see may be under way.
 * FILE is on NFS if FATEWIRE_TEST_NFS is set. Otherwise its file system pins buffers, and eviction must go on. */
#include "check.h"
#include <linux/aio_abi.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/socket.h>

enum { COUNT = 1024 };
static const char *path;

/* Writes fresh pages and applies memory pressure. Returns whether any is evicted within `tenths` tenths of a second. */
static int evicts_within(int tenths) {
    char *memory = memset(map(COUNT * PAGE, 0), 1, COUNT * PAGE);
    unsigned char is_local[COUNT];
    int has_left = 0;
    for (int tenth = 0; tenth < tenths && !has_left; tenth++, usleep(100000)) {
        MUST(!munmap(memset(map(COUNT * PAGE, 0), 1, COUNT * PAGE), COUNT * PAGE) && !mincore(memory, COUNT * PAGE, is_local));
        has_left = memchr(is_local, 0, COUNT) != NULL;
    }
    return MUST(!munmap(memory, COUNT * PAGE)), has_left;
}

static void expect_eviction(void) { MUST(evicts_within(1200)); }

/* Three seconds is longer than the descriptor scans after which eviction would wrongly resume. */
static void expect_no_eviction(void) { MUST(!evicts_within(30)); }

static void expect_eviction_unless_on_nfs(void) { getenv("FATEWIRE_TEST_NFS") ? expect_no_eviction() : expect_eviction(); }

/* After the unshare, the descriptor's mount is not in mountinfo, so the pager must assume that it does not pin
 * buffers. */
static void make_direct_and_close(void) {
    int file = open(path, O_RDONLY);
    MUST(!unshare(CLONE_NEWNS) && !fcntl(file, F_SETFL, O_DIRECT) && !close(file));
}

static void an_asynchronous_read_may_outlive_its_descriptor(void) {
    make_direct_and_close(), expect_eviction();
    MUST(!syscall(SYS_io_setup, 1, &(aio_context_t){0}));
    make_direct_and_close(), expect_no_eviction();
}

/* The test passes FILE as standard input. "The flag" is O_DIRECT. */
static void an_inherited_descriptor_may_get_the_flag_from_outside(void) {
    expect_eviction_unless_on_nfs();
    MUST(!close(0));
    expect_eviction();
}

static void a_received_descriptor_may_get_the_flag_from_outside(void) {
    int ends[2], file = open(path, O_RDONLY);
    char byte = 0, control[CMSG_SPACE(sizeof file)];
    struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    MUST(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && write(ends[0], "", 1) == 1 && recvmsg(ends[1], &message, 0) == 1);
    expect_eviction();
    message.msg_controllen = sizeof control;
    *CMSG_FIRSTHDR(&message) = (struct cmsghdr){.cmsg_len = CMSG_LEN(sizeof file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), &file, sizeof file);
    MUST(sendmsg(ends[0], &message, 0) == 1 && !close(file) && recvmsg(ends[1], &message, 0) == 1);
    expect_eviction_unless_on_nfs();
}

/* The test runs this in its own mount namespace, which has no NFS mount, and FILE is an empty folder. The kernel had NFS when the
 * task began, so its sockets are watched, and only a file that passes through one stops eviction. */
static void a_descriptor_may_arrive_from_a_later_mount(void) {
    expect_eviction();
    if (getenv("FATEWIRE_TEST_NFS")) MUST(!mount("127.0.0.1:/", path, "nfs4", 0, "addr=127.0.0.1,clientaddr=127.0.0.1,vers=4.2"));
    else MUST(!mount("none", path, "tmpfs", 0, NULL));
    MUST(!chdir(path) && !close(creat(path = "from-a-later-mount", 0600)));
    a_received_descriptor_may_get_the_flag_from_outside();
    MUST(!unlink(path));
}

static const struct scene scenes[] = {
    SCENE(an_asynchronous_read_may_outlive_its_descriptor), SCENE(an_inherited_descriptor_may_get_the_flag_from_outside),
    SCENE(a_received_descriptor_may_get_the_flag_from_outside), SCENE(a_descriptor_may_arrive_from_a_later_mount),
};

int main(int count, char **arguments) {
    path = arguments[count - 1];
    if (PLAY(scenes, arguments[1])) puts("right");
}
