// Calls that a seccomp filter kills, in a program that has a handler for SIGSYS. Each scene runs in a child.
// Usage: sandboxed SCENE TRIGGER. It exits with 1 if a child did not end as the kernel's rules say.
#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static int triggered;

static void forbid(int call, unsigned verdict, int flags) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, call, 0, 1),
        BPF_STMT(BPF_RET, verdict),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {4, code};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &filter)) _exit(2);
}

static void carry_on(int number) { (void)number; }
static void complain(int number) { (void)number, _exit(1); }

static void *worker(void *unused) {
    sigset_t all;
    sigfillset(&all);
    if (triggered) pthread_sigmask(SIG_BLOCK, &all, NULL);
    forbid(SYS_getppid, SECCOMP_RET_KILL_THREAD, 0);
    syscall(SYS_getppid);
    return unused;
}

// The kill of a worker that blocks signals must leave the process's handler alone.
static void blocked(void) {
    pthread_t thread;
    signal(SIGSYS, carry_on);
    forbid(SYS_getuid, SECCOMP_RET_TRAP, 0);
    pthread_create(&thread, NULL, worker, NULL);
    pthread_join(thread, NULL);
    syscall(SYS_getuid);
}

static void *caller(void *unused) {
    for (;;) syscall(SYS_getppid);
    return unused;
}

// Threads make the call while the filter is installed for all of them. They must die, and no handler may run.
static void synchronised(void) {
    pthread_t threads[3];
    signal(SIGSYS, complain);
    if (!triggered) forbid(SYS_getppid, SECCOMP_RET_KILL_THREAD, 0);
    for (int i = 0; i < 3; i++) pthread_create(&threads[i], NULL, caller, NULL);
    usleep(5000);
    if (triggered) forbid(SYS_getppid, SECCOMP_RET_KILL_THREAD, SECCOMP_FILTER_FLAG_TSYNC);
    for (int i = 0; i < 3; i++) pthread_join(threads[i], NULL);
}

int main(int count, char **words) {
    if (count != 3) return 2;
    triggered = strcmp(words[2], "none") != 0;
    struct rlimit limit;
    getrlimit(RLIMIT_CORE, &limit);
    limit.rlim_cur = 0;
    setrlimit(RLIMIT_CORE, &limit);
    for (int round = 0; round < 100; round++) {
        int status;
        if (!fork()) {
            strcmp(words[1], "blocked") ? synchronised() : blocked();
            _exit(0);
        }
        wait(&status);
        if (status) {
            printf("round %d: %s\n", round, WIFSIGNALED(status) ? "the whole process died" : "a handler ran in place of the kill");
            return WIFEXITED(status) && WEXITSTATUS(status) == 2 ? 2 : 1;
        }
    }
    return 0;
}
