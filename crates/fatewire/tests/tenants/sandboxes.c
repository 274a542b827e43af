/* Scenes in which a program supervises or confines processes. Each passes natively too, and is played with 4 MiB local.
 * With no argument this lists the scenes that are paged throughout. */
#include "check.h"

#include <linux/fuse.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/uio.h>

enum { LARGE = 12 * MIB, SET_MDWE = 65, NOBODY = 65534 };
static char **words;

static char *grow_by(size_t bytes) {
    char *memory = map(bytes, 0);
    for (size_t at = 0; at < bytes; at += PAGE) stamp(memory + at, mix(at + 1));
    return memory;
}

static void verify(char *memory, size_t bytes) {
    for (size_t at = 0; at < bytes; at += PAGE) expect(memory + at, mix(at + 1), "verify");
}

/* Uses three times the cap. If the test has set PAGED, at most two thirds of that may still be local. */
static void grow(void) {
    char *memory = grow_by(LARGE);
    unsigned char present[LARGE / PAGE];
    verify(memory, LARGE);
    MUST(!mincore(memory, LARGE, present));
    size_t local = 0;
    for (size_t page = 0; page < sizeof present; page++) local += present[page] & 1;
    if (getenv("PAGED") && local * PAGE > LARGE * 2 / 3) WRONG("%zu KiB are local", local * 4);
}

static pid_t spawn(void (*body)(void), int flags) {
    pid_t child = flags ? syscall(SYS_clone, flags | SIGCHLD, 0, 0, 0, 0) : fork();
    MUST(child >= 0);
    if (child == 0) body(), _exit(0);
    return child;
}

static void exec_scene(char *scene) { MUST(!execl("/proc/self/exe", "sandboxes", scene, NULL)); }

static void expect_no_child(void) {
    siginfo_t info;
    for (int nohang = 0; nohang <= WNOHANG; nohang += WNOHANG) {
        MUST(waitpid(-1, NULL, nohang) == -1 && errno == ECHILD);
        MUST(waitpid(-1, NULL, nohang | __WALL) == -1 && errno == ECHILD);
        MUST(waitid(P_ALL, 0, &info, nohang | WEXITED | WSTOPPED | __WALL) == -1 && errno == ECHILD);
    }
}

static int count_children(void) {
    FILE *list = fopen("/proc/thread-self/children", "r");
    int count = 0;
    MUST(list);
    for (int pid; fscanf(list, "%d", &pid) == 1;) count++;
    return fclose(list), count;
}

static volatile int signals;
static void count_signal(int number) { signals += number == SIGCHLD; }
static void pause_after_growing(void) { grow(), raise(SIGSTOP); }

/* For a caller that adopts orphans: checks that it gets one SIGCHLD and one wait result for each child, and no
 * others. */
static void supervise(void) {
    grow();
    expect_no_child();
    MUST(!sigaction(SIGCHLD, &(struct sigaction){.sa_handler = count_signal, .sa_flags = SA_RESTART}, NULL));
    for (int round = 1; round <= 4; round++) {
        pid_t child = spawn(grow, 0);
        siginfo_t info;
        int status = 0;
        if (round % 2) MUST(waitpid(-1, &status, __WALL) == child && !status);
        else MUST(!waitid(P_ALL, 0, &info, WEXITED) && info.si_pid == child && !info.si_status);
        expect_no_child();
        usleep(20000);
        MUST(signals == round);
    }
}

static void a_subreaper_hears_only_of_its_own_children(void) {
    MUST(!prctl(PR_SET_CHILD_SUBREAPER, 1));
    grow();
    MUST(count_children() == 0);
    supervise();
}

static void a_subreaper_that_has_execed_does_too(void) {
    MUST(!prctl(PR_SET_CHILD_SUBREAPER, 1));
    exec_scene("supervise");
}

static void the_first_process_of_a_namespace_does_too(void) { reap(spawn(supervise, CLONE_NEWPID)); }

static void *sleep_for_ever(void *unused) { return pause(), unused; }

/* Reads SIGCHLD without a handler, alternating between signalfd and sigwaitinfo. */
static void a_subreaper_that_reads_signals_gets_one_for_each_child(void) {
    sigset_t set;
    pthread_t other;
    MUST(!sigemptyset(&set) && !sigaddset(&set, SIGCHLD) && !sigprocmask(SIG_BLOCK, &set, NULL));
    int reader = signalfd(-1, &set, 0);
    MUST(!prctl(PR_SET_CHILD_SUBREAPER, 1) && !pthread_create(&other, NULL, sleep_for_ever, NULL));
    for (int round = 0; round < 6; round++) {
        pid_t child = spawn(grow, 0);
        struct signalfd_siginfo record;
        siginfo_t info;
        if (round % 2) MUST(read(reader, &record, sizeof record) > 0 && (pid_t)record.ssi_pid == child);
        else MUST(sigwaitinfo(&set, &info) == SIGCHLD && info.si_pid == child);
        reap(child);
        MUST(sigtimedwait(&set, &info, &(struct timespec){.tv_nsec = round < 3 ? 100000000 : 0}) == -1 && errno == EAGAIN);
    }
}

static void *send_ignored_signals(void *target) {
    for (;; usleep(20)) MUST(!pthread_kill(*(pthread_t *)target, SIGWINCH));
}

/* The tracer resumes each wait again and again, so evictors end at every step of that. */
static void a_subreaper_whose_waits_are_being_resumed_gets_no_other_result(void) {
    sigset_t set;
    static pthread_t self, other;
    MUST(!sigemptyset(&set) && !sigaddset(&set, SIGCHLD) && !sigprocmask(SIG_BLOCK, &set, NULL));
    self = pthread_self();
    MUST(!prctl(PR_SET_CHILD_SUBREAPER, 1) && !pthread_create(&other, NULL, send_ignored_signals, &self));
    for (int round = 0; round < 100; round++) {
        siginfo_t info;
        pid_t child = fork();
        if (child == 0) map(LARGE, 0), _exit(0);
        MUST(sigtimedwait(&set, &info, &(struct timespec){.tv_sec = 60}) == SIGCHLD && info.si_pid == child);
        reap(child);
        MUST(sigtimedwait(&set, &info, &(struct timespec){.tv_nsec = 5000000}) == -1 && errno == EAGAIN);
    }
}

/* Succeeds only if no other description of the file that is open as descriptor 9 has a lock. */
static void take_lock(void) {
    int file = open("/proc/self/fd/9", O_RDONLY);
    MUST(!flock(file, LOCK_EX | LOCK_NB) && !close(file));
}

static void *exec_from_thread(void *scene) { return exec_scene(scene), NULL; }

/* Only a mapping keeps each child's lock, so the lock ends with its address space. */
static void a_process_that_has_ended_or_execed_holds_no_file(void) {
    MUST(dup2(memfd_create("locked", 0), 9) == 9);
    for (int round = 0; round < 40; round++) {
        pid_t child = fork();
        if (child == 0) {
            pthread_t other;
            int file = open("/proc/self/fd/9", O_RDONLY), ending = round % 5;
            MUST(!flock(file, LOCK_EX) && mmap(NULL, PAGE, PROT_READ, MAP_SHARED, file, 0) != MAP_FAILED && !close(file));
            grow_by(2 * MIB);
            if (ending == 1) raise(SIGKILL);
            if (ending == 2) exec_scene("take_lock");
            if (ending > 2) MUST(!pthread_create(&other, NULL, ending == 3 ? sleep_for_ever : exec_from_thread, "take_lock"));
            if (ending == 4) pause();
            _exit(0);
        }
        int status;
        MUST(waitpid(child, &status, 0) == child && status == (round % 5 == 1 ? SIGKILL : 0));
        take_lock();
    }
}

static void *interrupt_and_drain(void *pipe_end) {
    char *bytes = map(MIB, 0);
    usleep(100000), MUST(!kill(getpid(), SIGWINCH)), usleep(100000);
    while (read(*(int *)pipe_end, bytes, MIB) > 0) {}
    return NULL;
}

static void a_resumed_call_is_none_that_a_filter_kills_for(void) {
    static int tube[2];
    pthread_t other;
    MUST(!pipe(tube) && !pthread_create(&other, NULL, interrupt_and_drain, tube));
    filter(~0U, SYS_write, SECCOMP_RET_KILL_PROCESS);
    MUST(writev(tube[1], &(struct iovec){map(MIB, 0), MIB}, 1) > 0);
}

static void *wait_for_all(void *reaped) {
    while (waitpid(-1, NULL, __WALL) > 0) __atomic_add_fetch((int *)reaped, 1, __ATOMIC_RELAXED);
    MUST(errno == ECHILD);
    return NULL;
}

static void wait_in_threads(void) {
    pthread_t threads[3];
    int reaped = 0, release[2];
    MUST(!pipe(release));
    for (int i = 0; i < 3; i++) {
        if (fork() == 0) close(release[1]), MUST(read(release[0], &reaped, 1) == 0), grow(), _exit(0);
    }
    for (int i = 0; i < 3; i++) MUST(!pthread_create(&threads[i], NULL, wait_for_all, &reaped));
    grow();
    close(release[1]);
    for (int i = 0; i < 3; i++) MUST(!pthread_join(threads[i], NULL));
    MUST(reaped == 3);
    /* With the signal ignored, a wait lasts until the last child has gone. */
    signal(SIGCHLD, SIG_IGN);
    spawn(grow, 0);
    MUST(wait(NULL) == -1 && errno == ECHILD);
}

static void every_waiting_thread_learns_that_no_child_is_left(void) { reap(spawn(wait_in_threads, CLONE_NEWPID)); }

static void kill_all(void) {
    int status;
    /* Outside a new pid namespace, the calls below would kill the host's processes. */
    MUST(getpid() == 1);
    char *memory = grow_by(LARGE);
    MUST(kill(-1, 0) == -1 && errno == ESRCH && kill(-1, SIGKILL) == -1 && errno == ESRCH);
    for (pid_t pid = 2; pid < 10; pid++) MUST(kill(pid, SIGKILL) == -1 && kill(-pid, SIGKILL) == -1);
    for (int i = 0; i < 2; i++) MUST(waitpid(spawn(pause_after_growing, 0), &status, WUNTRACED) > 0 && WIFSTOPPED(status));
    MUST(!kill(-1, SIGKILL));
    for (int i = 0; i < 2; i++) MUST(wait(&status) > 0 && status == SIGKILL);
    expect_no_child();
    usleep(300000);
    verify(memory, LARGE);
    grow();
}

static void killing_every_process_spares_the_callers_paging(void) { reap(spawn(kill_all, CLONE_NEWPID)); }

static void leave_a_child_behind(void) {
    grow();
    MUST(waitpid(spawn(pause_after_growing, 0), NULL, WUNTRACED) > 0);
}

static void a_namespace_ends_with_its_first_process(void) { reap(spawn(leave_a_child_behind, CLONE_NEWPID)), grow(); }

static void be_first(void) { MUST(getpid() == 1), grow(); }

static void unshare_and_fork(void) {
    MUST(!unshare(CLONE_NEWUSER | CLONE_NEWPID));
    grow();
    reap(spawn(be_first, 0));
    grow();
}

static void a_new_namespaces_first_process_is_the_programs_own(void) { reap(spawn(unshare_and_fork, 0)); }
static void a_large_process_can_unshare(void) { grow(), unshare_and_fork(); }

static void writable_code_is_denied(void) {
    MUST(!prctl(SET_MDWE, 1, 0, 0, 0));
    exec_scene("grow");
}

static void limit(int resource, rlim_t soft, rlim_t hard) { MUST(!setrlimit(resource, &(struct rlimit){soft, hard})); }

static void check_descriptors(void) {
    struct rlimit files;
    MUST(!getrlimit(RLIMIT_NOFILE, &files) && files.rlim_cur == 4 && files.rlim_max == 64 && dup(0) == 3);
    grow();
}

static void one_descriptor_is_free(void) {
    MUST(!syscall(SYS_close_range, 3, ~0U, 0));
    limit(RLIMIT_NOFILE, 4, 64);
    exec_scene("check_descriptors");
}

static void a_filter_kills_for_a_call_that_paging_does_not_need(void) {
    filter(500, SYS_reboot, SECCOMP_RET_KILL_PROCESS);
    exec_scene("grow");
}

static useconds_t flush_delay;

/* A FUSE server for one file, a copy of this program. It makes a traced call before each answer, and allows no
 * caching. */
static void *serve_file(void *descriptor) {
    int device = (intptr_t)descriptor;
    _Alignas(8) char in[1 << 14], data[1 << 17];
    struct stat self;
    int source = open("/proc/self/exe", O_RDONLY);
    MUST(!fstat(source, &self) && !prctl(PR_SET_PDEATHSIG, SIGKILL));
    /* If the tracer blocks on this server, only the server's death can unblock it. So die after a minute. */
    MUST(!timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGKILL}, (timer_t *)data));
    MUST(!timer_settime(*(timer_t *)data, 0, &(struct itimerspec){.it_value.tv_sec = 60}, NULL));
    while (read(device, in, sizeof in) > 0) {
        struct fuse_in_header *request = (void *)in;
        struct fuse_out_header header = {.unique = request->unique};
        struct fuse_read_in *range = (void *)(request + 1);
        size_t bytes = 0;
        if (request->opcode == FUSE_FLUSH) usleep(flush_delay);
        MUST(!munmap(map(PAGE, 0), PAGE));
        if (request->opcode == FUSE_INIT) {
            struct fuse_init_out init = {.major = 7, .minor = 31, .max_write = PAGE};
            memcpy(data, &init, bytes = sizeof init);
        } else if (request->opcode == FUSE_GETATTR) {
            struct fuse_attr_out file = {.attr = {.ino = 1, .size = self.st_size, .mode = S_IFREG | 0755, .nlink = 1}};
            memcpy(data, &file, bytes = sizeof file);
        } else if (request->opcode == FUSE_OPEN) {
            memset(data, 0, bytes = sizeof(struct fuse_open_out));
        } else if (request->opcode == FUSE_READ) {
            bytes = pread(source, data, range->size, range->offset);
        } else if (request->opcode == FUSE_WRITE) {
            struct fuse_write_out written = {.size = range->size};
            memcpy(data, &written, bytes = sizeof written);
        } else if (request->opcode != FUSE_FLUSH) {
            header.error = -ENOSYS;
        }
        header.len = sizeof header + bytes;
        if (writev(device, (struct iovec[]){{&header, sizeof header}, {data, bytes}}, 2) < 0) continue;
    }
    return NULL;
}

static void *mount_file(void) {
    char options[99];
    MUST(!unshare(CLONE_NEWNS) && !mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL));
    int device = open("/dev/fuse", O_RDWR | O_CLOEXEC);
    sprintf(options, "fd=%d,rootmode=100000,user_id=0,group_id=0", device);
    MUST(!close(creat("served", 0600)) && !mount("scene", "served", "fuse", 0, options));
    return (void *)(intptr_t)device;
}

static void a_program_grows_with_a_file_open_that_its_own_thread_serves(void) {
    pthread_t server;
    pthread_attr_t small;
    /* With the default stack size, the process would be large enough to get its evictor before it opened the file. */
    MUST(!pthread_attr_init(&small) && !pthread_attr_setstacksize(&small, 200 << 10));
    MUST(!pthread_create(&server, &small, serve_file, mount_file()));
    int file = open("served", O_RDONLY);
    grow();
    /* A server stays local, which `run` says at its next scan of descriptors. */
    grow(), sleep(2);
    MUST(!close(file));
}

/* The test links this program statically, so that its first instruction lies in the served file. */
static void a_program_maps_and_runs_a_file_that_its_own_child_serves(void) {
    void *device = mount_file();
    if (fork() == 0) serve_file(device), _exit(0);
    close((intptr_t)device);
    int file = open("served", O_RDONLY | O_CLOEXEC);
    char *contents = mmap(NULL, 16 * PAGE, RW, MAP_PRIVATE, file, 0);
    MUST(contents != MAP_FAILED);
    /* The tracer reads the arguments of `clone3`. These are not valid, and lie in a page that has yet to be served. */
    MUST(syscall(SYS_clone3, contents, 64) == -1);
    pid_t child = fork();
    if (child == 0) MUST(!execl("served", "sandboxes", "grow", NULL));
    reap(child);
}

static volatile int is_over;

static void *map_and_unmap(void *unused) {
    while (!is_over) MUST(!munmap(map(PAGE, 0), PAGE));
    return unused;
}

/* An unmapping waits for the server to take the written page, and holds the lock that the tracer needs for the other
 * thread's calls. So the mapping must be refused if it cannot be served. */
static void a_program_writes_to_a_mapping_that_its_own_child_serves(void) {
    void *device = mount_file();
    if (fork() == 0) serve_file(device), _exit(0);
    close((intptr_t)device);
    int file = open("served", O_RDWR | O_CLOEXEC);
    pthread_t other;
    MUST(!fstat(file, &(struct stat){0}) && !pthread_create(&other, NULL, map_and_unmap, NULL));
    for (int round = 0; round < 2000; round++) {
        char *page = mmap(NULL, PAGE, RW, MAP_SHARED, file, 0);
        if (page == MAP_FAILED && errno == ENODEV && getenv("PAGED")) break;
        MUST(page != MAP_FAILED);
        *page = round;
        MUST(!munmap(page, PAGE));
    }
    is_over = 1;
    MUST(!pthread_join(other, NULL) && pread(file, &other, 1, 4 * PAGE) == 1);
}

static void exec_slowly(void) {
    MUST(open("served", O_RDONLY | O_CLOEXEC) >= 0);
    exec_scene("nothing");
}

/* An exec waits for the server to close the file, while it holds a lock that some of the process's /proc files need. */
static void an_exec_closes_a_file_that_the_task_serves_slowly(void) {
    void *device = mount_file();
    flush_delay = 300000;
    if (fork() == 0) serve_file(device), _exit(0);
    close((intptr_t)device);
    reap(spawn(exec_slowly, 0));
    MUST(open("served", O_RDONLY) >= 0);
}

/* In the scenes from here on, some process cannot be paged. */

static void a_filter_kills_for_io_uring(void) {
    filter(500, SYS_io_uring_setup, SECCOMP_RET_KILL_PROCESS);
    exec_scene("grow");
}

static void a_filter_kills_for_userfaultfd(void) {
    filter(500, SYS_userfaultfd, SECCOMP_RET_KILL_PROCESS);
    reap(spawn(grow, 0));
}

/* The mark that the stub's calls carry does not help the program. */
static void grow_without_gaining_a_call(void) {
    long parameters[15] = {0};
    grow();
    reap(spawn(grow, 0));
    MUST(!getenv("PAGED") || (syscall(SYS_pidfd_getfd, -1, 0, 0) == -1 && errno == EPERM));
    for (long mark = 0; mark <= 0xFA7E57AB; mark += 0xFA7E57AB) {
        MUST(syscall(SYS_io_uring_setup, 1, parameters, 0, 0, 0, mark) == -1 && errno == ENOSYS);
        MUST(syscall(SYS_userfaultfd, 1, 0, 0, 0, 0, mark) == -1 && errno == (mark && getenv("PAGED") ? ENOSYS : EPERM));
    }
}

static void filters_like_a_containers_are_stacked(void) {
    filter(500, SYS_io_uring_setup, SECCOMP_RET_ERRNO | ENOSYS);
    filter(500, SYS_userfaultfd, SECCOMP_RET_ERRNO | EPERM);
    exec_scene("grow_without_gaining_a_call");
}

static void map_shared_memory(void) { MUST(mmap(NULL, MIB, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0) != MAP_FAILED); }

/* Makes the stub's code writable, and returns it. */
static char *find_the_stub(void) {
    char line[256], name[256];
    unsigned long start;
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps))
        if (sscanf(line, "%lx-%*x r-xp %*s %*s %*s %255s", &start, name) == 1 && strstr(line, "r-xp")) {
            MUST(!mprotect((void *)start, 2 * PAGE, RW | PROT_EXEC));
            return (char *)start;
        }
    WRONG("there is no stub");
}

/* Overwrites the stub's entry with a call that the stub never makes, and then has the pager run it. */
static void overwrite_the_stub(void) {
    const unsigned char call_getppid[] = {0xB8, SYS_getppid, 0, 0, 0, 0x0F, 0x05, 0x0F, 0x0B};
    memcpy(find_the_stub(), call_getppid, sizeof call_getppid);
    map_shared_memory();
}

/* Makes the evictor's filter allow what it would kill for. Its child must get no evictor. */
static void a_confined_process_overwrites_the_evictors_filter(void) {
    filter(500, SYS_userfaultfd, SECCOMP_RET_ERRNO | EPERM);
    struct sock_filter *steps = (void *)find_the_stub();
    for (size_t at = 0; at < 2 * PAGE / sizeof *steps; at++)
        if (steps[at].code == BPF_RET && steps[at].k == SECCOMP_RET_KILL_PROCESS) steps[at].k = SECCOMP_RET_ALLOW;
    reap(spawn(grow, 0));
}

/* Its second filter allows the stub's own call, and gives the tag of the pager's filter to any other. */
static void a_filter_that_passes_for_the_pagers_gains_no_call(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_userfaultfd, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 16), BPF_JUMP(BPF_JMP | BPF_JEQ, 1, 1, 0),
        BPF_STMT(BPF_RET, SECCOMP_RET_TRACE | 0xFA7E), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    filter(500, SYS_userfaultfd, SECCOMP_RET_ERRNO | EPERM);
    MUST(!prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, steps}));
    reap(spawn(grow, 0));
    /* This comes last, since the mark stays in its register for later calls. */
    MUST(syscall(SYS_userfaultfd, O_CLOEXEC | 1, 0, 0, 0, 0, 0xFA7E57ABL) == -1);
}

static void a_confined_process_overwrites_the_stub(void) {
    int status;
    filter(500, SYS_userfaultfd, SECCOMP_RET_ERRNO | EPERM);
    reap(spawn(map_shared_memory, 0));
    MUST(waitpid(spawn(overwrite_the_stub, 0), &status, 0) > 0 && status == SIGKILL);
}

static void a_filter_kills_for_socketpair(void) {
    filter(500, SYS_socketpair, SECCOMP_RET_KILL_PROCESS);
    exec_scene("grow");
}

static void a_filter_kills_for_close_range(void) {
    filter(500, SYS_close_range, SECCOMP_RET_KILL_PROCESS);
    reap(spawn(grow, 0));
}

static void no_process_may_be_started(void) {
    limit(RLIMIT_NPROC, 0, 0);
    MUST(!setuid(NOBODY));
    grow();
}

static void nothing(void) {}
static void data_is_limited(void) { limit(RLIMIT_DATA, 4 * MIB, 4 * MIB), exec_scene("read_only_memory"); }
static void grow_and_fork(void) { grow(), reap(spawn(nothing, 0)); }
static void an_exec_follows_an_unshare(void) { MUST(!unshare(CLONE_NEWPID)), exec_scene("grow_and_fork"); }

static void hold_local_memory(void) { grow(), puts("grown"), fflush(stdout), pause(); }

static void an_unpaged_process_waits(void) {
    filter(500, SYS_socketpair, SECCOMP_RET_ERRNO | EPERM);
    exec_scene("hold_local_memory");
}

/* Fills the pipe on standard error, and then makes `run` print a notice to it. */
static void standard_error_is_full(void) {
    char page[PAGE] = {0};
    for (int room = fcntl(2, F_GETPIPE_SZ); room > 0; room -= PAGE) MUST(write(2, page, PAGE) == PAGE);
    an_unpaged_process_waits();
}

static void read_only_memory(void) {
    char *memory = grow_by(2 * MIB);
    MUST(!mprotect(memory, MIB, PROT_READ));
    verify(memory, 2 * MIB);
}

/* Forbids each system call in turn, and prints those whose filter ends a program. Run it with 1 MiB local. */
static void each_call_is_forbidden_in_turn(void) {
    limit(RLIMIT_CORE, 0, 0);
    for (int call = 0; call < 470; call += call == 334 ? 90 : 1) {
        int status;
        pid_t child = fork();
        if (child == 0) filter(500, call, SECCOMP_RET_KILL_PROCESS), exec_scene("read_only_memory");
        MUST(waitpid(child, &status, 0) == child);
        if (status) printf("%d ends it with %#x\n", call, status & 0xFF7F), fflush(stdout);
    }
}

/* Forks up to words[2] children that all stay alive, and then checks each. The parent first fills words[3] MiB. */
static void many_children(void) {
    int release[2], count = 0;
    size_t bytes = atoi(words[3]) * MIB;
    char *memory = grow_by(bytes);
    MUST(!pipe(release));
    for (pid_t child; count < atoi(words[2]) && (child = fork()) >= 0; count++) {
        if (child == 0) close(release[1]), MUST(read(release[0], release, 1) == 0), verify(memory, MIB), _exit(0);
    }
    printf("%d children\n", count), close(release[1]);
    for (int status; count--;) MUST(wait(&status) > 0 && !status);
}

/* Gives memory a protection key, makes it read-only and evicts it. Without protection keys, `key` is -1, which is
 * allowed. */
static void keyed_memory_is_made_read_only(void) {
    char *memory = grow_by(MIB);
    int key = pkey_alloc(0, 0);
    MUST(!pkey_mprotect(memory, MIB, PROT_READ, key));
    grow();
    verify(memory, MIB);
}

static const struct scene scenes[] = {
    SCENE(a_subreaper_hears_only_of_its_own_children), SCENE(a_subreaper_that_has_execed_does_too),
    SCENE(the_first_process_of_a_namespace_does_too), SCENE(every_waiting_thread_learns_that_no_child_is_left),
    SCENE(killing_every_process_spares_the_callers_paging), SCENE(a_namespace_ends_with_its_first_process),
    SCENE(a_new_namespaces_first_process_is_the_programs_own), SCENE(a_large_process_can_unshare),
    SCENE(writable_code_is_denied), SCENE(one_descriptor_is_free), SCENE(keyed_memory_is_made_read_only),
    SCENE(a_filter_kills_for_a_call_that_paging_does_not_need),
    SCENE(a_filter_kills_for_io_uring), SCENE(a_filter_kills_for_userfaultfd), SCENE(filters_like_a_containers_are_stacked),
    SCENE(a_program_maps_and_runs_a_file_that_its_own_child_serves),
    SCENE(a_subreaper_that_reads_signals_gets_one_for_each_child),
    SCENE(a_process_that_has_ended_or_execed_holds_no_file), SCENE(a_resumed_call_is_none_that_a_filter_kills_for),
    SCENE(a_subreaper_whose_waits_are_being_resumed_gets_no_other_result),
    SCENE(a_program_writes_to_a_mapping_that_its_own_child_serves), SCENE(an_exec_closes_a_file_that_the_task_serves_slowly),
    {NULL, NULL},
    SCENE(nothing), SCENE(grow), SCENE(supervise), SCENE(check_descriptors), SCENE(grow_and_fork), SCENE(many_children),
    SCENE(hold_local_memory), SCENE(read_only_memory), SCENE(a_filter_kills_for_socketpair), SCENE(data_is_limited),
    SCENE(a_program_grows_with_a_file_open_that_its_own_thread_serves), SCENE(grow_without_gaining_a_call),
    SCENE(a_confined_process_overwrites_the_stub), SCENE(a_confined_process_overwrites_the_evictors_filter),
    SCENE(a_filter_that_passes_for_the_pagers_gains_no_call),
    SCENE(a_filter_kills_for_close_range), SCENE(no_process_may_be_started), SCENE(an_exec_follows_an_unshare),
    SCENE(an_unpaged_process_waits), SCENE(standard_error_is_full), SCENE(each_call_is_forbidden_in_turn), SCENE(take_lock),
};

int main(int count, char **arguments) {
    (void)count;
    words = arguments;
    PLAY(scenes, arguments[1]);
}
