/* refuse EPERM|ENOSYS 'CALL...' COMMAND...: runs a command under a seccomp filter that fails these system calls. */
#include "check.h"

#define CALL(name) {#name, SYS_##name}
static const struct {
    const char *name;
    unsigned number;
} calls[] = {
    CALL(close_range),    CALL(epoll_pwait2),      CALL(fadvise64),         CALL(fallocate),     CALL(getpriority),
    CALL(getsockopt),     CALL(io_uring_register), CALL(io_uring_setup),    CALL(madvise),       CALL(memfd_create),
    CALL(pidfd_getfd),    CALL(pidfd_open),        CALL(pidfd_send_signal), CALL(prlimit64),     CALL(process_vm_readv),
    CALL(sched_setattr),  CALL(sched_getaffinity), CALL(sched_setaffinity), CALL(sched_yield),   CALL(splice),
    CALL(sysinfo),        CALL(unshare),           CALL(vmsplice),
};

static unsigned number_of(const char *name) {
    for (size_t i = 0; i < sizeof calls / sizeof *calls; i++)
        if (!strcmp(name, calls[i].name)) return calls[i].number;
    WRONG("%s is not in the table of calls", name);
}

int main(int count, char **arguments) {
    MUST(count > 3);
    for (char *name = strtok(arguments[2], " "); name; name = strtok(NULL, " "))
        filter(UINT32_MAX, number_of(name), SECCOMP_RET_ERRNO | (strcmp(arguments[1], "EPERM") ? ENOSYS : EPERM));
    MUST(!execvp(arguments[3], arguments + 3));
}
