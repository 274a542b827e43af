// --local 64MiB, as root. Each scene checks whether a process stops at `close`, or at `mprotect` as a paged one does.
// Usage: t SCENE [paged]
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/capability.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#define MUST(x) ((x) ? (void)0 : (dprintf(1, "line %d: %s (%m)\n", __LINE__, #x), _exit(1)))
#define IS(name) !strcmp(arguments[1], name)
enum { CALLS = 500, BYTES = 96 << 20, PAGE = 4096, NOBODY = 65534 };

static int is_whole;

static long sleeps(void) {
    struct rusage usage;
    return MUST(!getrusage(RUSAGE_THREAD, &usage)), usage.ru_nvcsw;
}

static int stops(void) {
    long before = sleeps();
    for (int i = 0; i < CALLS; i++) MUST(!close(dup(1)));
    return sleeps() - before >= CALLS / 2;
}

static int stops_for_paging(void) {
    long before = sleeps();
    for (int i = 0; i < CALLS; i++) mprotect(0, PAGE, PROT_READ);
    return sleeps() - before >= CALLS / 2;
}

static void *idle(void *nothing) { return nothing; }

static void add_thread(void) {
    pthread_t thread;
    MUST(!pthread_create(&thread, NULL, idle, NULL) && !pthread_join(thread, NULL));
}

static char *map(void) {
    char *start = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return MUST(start != MAP_FAILED), start;
}

// A process that has grown is paged, stops at `close` only once it has a thread, and has the same rights as before.
static void check_paged(char *memory) {
    static unsigned char local[BYTES / PAGE];
    MUST(stops_for_paging() && stops() == is_whole);
    memset(memory, 7, BYTES);
    MUST(!mincore(memory, BYTES, local) && memchr(local, 0, sizeof local));
    MUST(!madvise(memory, BYTES / 2, MADV_DONTNEED));
    for (long at = 0; at < BYTES; at += PAGE) MUST(memory[at] == (at < BYTES / 2 ? 0 : 7));
    add_thread();
    MUST(stops() && !prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0));
}

static void grow(void) {
    struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
    struct __user_cap_data_struct before[2], after[2];
    MUST(!syscall(SYS_capget, &header, before));
    check_paged(map());
    MUST(!syscall(SYS_capget, &header, after) && !memcmp(before, after, sizeof before));
}

static void await(pid_t child) {
    int status;
    MUST(child > 0 && waitpid(child, &status, 0) == child && !status);
}

static int has_in_proc(pid_t process, const char *file, const char *wanted) {
    static char text[1 << 14];
    snprintf(text, sizeof text, "/proc/%d/%s", process, file);
    FILE *stream = fopen(text, "r");
    MUST(stream);
    text[fread(text, 1, sizeof text - 1, stream)] = 0;
    return fclose(stream), strstr(text, wanted) != NULL;
}

// Some kernels seal it.
static void drop_vdso(void) {
    for (int pages = 1; pages <= 4 && has_in_proc(getpid(), "maps", "[vdso]"); pages++)
        munmap((void *)getauxval(AT_SYSINFO_EHDR), pages * PAGE);
}

// After many programs a process stays small with a quarter of the cap, but only until another one needs that. It sleeps
// meanwhile, or stays stopped.
static void script(int is_stopped) {
    int ready[2], ending[2], status;
    char byte = 0;
    for (int i = 0; i < 8; i++) MUST(!system(":"));
    MUST(!pipe(ready) && !pipe(ending));
    pid_t holder = fork();
    if (!holder) {
        char *own = mmap(0, 16 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        memset(own, 9, 16 << 20);
        MUST(!stops_for_paging() && write(ready[1], &byte, 1) == 1 && read(ending[0], &byte, 1) == 1);
        MUST(stops_for_paging() && own[0] == 9 && !memcmp(own, own + 1, (16 << 20) - 1));
        _exit(0);
    }
    MUST(!close(ready[1]) && read(ready[0], &byte, 1) == 1);
    if (is_stopped) MUST(!kill(holder, SIGSTOP) && waitpid(holder, NULL, WUNTRACED) == holder);
    pid_t thrasher = fork();
    if (!thrasher)
        for (char *memory = map();;) memset(memory, 7, BYTES);
    for (int tenths = 0; tenths < 300 && !has_in_proc(holder, "maps", "io_uring"); tenths++) usleep(100000);
    int is_paged = has_in_proc(holder, "maps", "io_uring");
    kill(thrasher, SIGKILL);
    MUST(write(ending[1], &byte, 1) == 1);
    if (is_stopped) usleep(300000);
    int has_stayed = !is_stopped || !waitpid(holder, &status, WNOHANG | WCONTINUED);
    kill(holder, SIGCONT);
    MUST(is_paged && has_stayed), await(holder);
}

int main(int count, char **arguments) {
    static char *volatile memory;
    MUST(count >= 2);
    if (IS("unpageable")) return drop_vdso(), add_thread(), 0;
    if (IS("stops")) MUST(stops() && !prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0));
    else MUST(!stops() && !stops_for_paging());
    if (count == 3) map(), MUST(!stops() && stops_for_paging());

    if (IS("grow")) grow();
    if (IS("setuid-file")) MUST(geteuid() == NOBODY), grow();
    if (IS("setuid")) MUST(!setuid(NOBODY)), is_whole = 1, grow();
    if (IS("reaper")) MUST(!prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) && stops());
    if (IS("script")) script(0);
    if (IS("stopped-script")) script(1);
    if (IS("no-vdso")) drop_vdso(), add_thread(), MUST(stops());
    if (IS("no-vdso-child")) await(fork() ?: execl("/proc/self/exe", "t", "unpageable", NULL));
    if (IS("churn")) {
        for (int i = 0; i < 1000; i++) MUST(!munmap(mmap(0, 16 * PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 16 * PAGE));
        MUST(!stops_for_paging());
    }
    if (IS("socket")) MUST(socket(AF_INET, SOCK_STREAM, 0) >= 0 && stops());
    if (IS("receive")) recvmsg(-1, 0, 0), MUST(stops());
    if (IS("unshare")) MUST(!unshare(CLONE_NEWUSER)), MUST(!execl("/proc/self/exe", "t", "stops", NULL));
    if (IS("clone-user") || IS("clone-pid")) {
        pid_t child = syscall(SYS_clone, (IS("clone-user") ? CLONE_NEWUSER : CLONE_NEWPID) | SIGCHLD, 0, 0, 0, 0);
        if (!child) MUST(!execl("/proc/self/exe", "t", "stops", NULL));
        await(child);
    }
    if (IS("fork")) {
        pid_t child = fork();
        if (!child) grow(), _exit(0);
        await(child), MUST(!stops());
    }
    if (IS("vfork")) {
        pid_t child = vfork();
        if (!child) memory = map(), _exit(0);
        check_paged(memory), await(child);
    }
}
