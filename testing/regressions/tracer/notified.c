/* A sandbox's supervisor is told of one kind of call (SECCOMP_RET_USER_NOTIF), and lets each go on unchanged.
 * Usage: notified fork|mremap|madvise|free|mmap|exec on|off */
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#define MUST(c) ((c) ? (void)0 : (printf("SETUP line %d: %s (%m)\n", __LINE__, #c), exit(2)))
enum { PAGES = 8192, BYTES = PAGES * 4096 };
static volatile int listener = -1;
static void *supervise(void *unused) {
    while (listener < 0) usleep(1000);
    for (;;) {
        struct seccomp_notif asked = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &asked)) continue;
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &(struct seccomp_notif_resp){.id = asked.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE});
    }
    return unused;
}
static uint64_t *map(void) { return mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
static void fill(volatile uint64_t *data, uint64_t tag) { for (int i = 0; i < PAGES; i++) data[i * 512] = tag * (i + 1); }
static int check(volatile uint64_t *data, uint64_t tag, const char *who) {
    int bad = 0, zeros = 0;
    for (int i = 0; i < PAGES; i++) if (data[i * 512] != tag * (i + 1)) bad++, zeros += !data[i * 512];
    printf("%s: %d of %d pages are wrong, and %d of those are zeros\n", who, bad, PAGES, zeros), fflush(stdout);
    return bad != 0;
}
int main(int count __attribute__((unused)), char **given) {
    char *scene = given[1];
    int is_fork = !strcmp(scene, "fork"), is_remap = !strcmp(scene, "mremap"), is_protect = !strcmp(scene, "mprotect"), bad = 0, status;
    int call = is_fork ? SYS_clone : is_remap ? SYS_mremap : is_protect ? SYS_mprotect : SYS_madvise;
    uint64_t *data = map(), *other = map();
    pthread_t thread;
    MUST(!pthread_create(&thread, 0, supervise, 0));
    fill(data, 7);
    struct sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, strcmp(given[2], "on") ? SYS_getpgid : call, 0, 1),
                                  BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    MUST(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    MUST((listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &(struct sock_fprog){4, steps})) >= 0);
    if (is_fork) {
        for (int i = 0; i < 3 && !bad; i++) {
            pid_t child = fork();
            if (!child) _exit(check(data, 7 + i, "the child"));
            fill(data, 8 + i);
            MUST(waitpid(child, &status, 0) == child);
            if (status) bad = 1, printf("the child's wait status is %#x\n", status);
            bad |= check(data, 8 + i, "the parent");
        }
    } else if (is_remap) {
        MUST(mremap(data, BYTES, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, other) == other);
        bad = check(other, 7, "after mremap");
    } else if (is_protect) {
        MUST(!mprotect(data, BYTES, PROT_READ));
        fill(other, 3), bad = check(data, 7, "after mprotect");
    } else {
        MUST(!madvise(data, BYTES, MADV_DONTNEED));
        bad = check(data, 0, "after MADV_DONTNEED");
    }
    puts(bad ? "WRONG" : "RIGHT");
    return bad;
}
