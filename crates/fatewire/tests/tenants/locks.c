/* Places where the kernel itself writes to a page that has been evicted. Usage: locks NAME
 * Each is written for 4 MiB of local memory, and prints "right" if all is as it would be natively. */
#include "check.h"
#include <linux/futex.h>
#include <sched.h>

/* Applies memory pressure to evict the page at `address`. It gives up quietly if the pager keeps the page local. */
static void force_out(void *address) {
    unsigned char is_local = 1;
    for (int attempt = 0; attempt < 6 && is_local & 1; attempt++) {
        char *other = map(16 * MIB, 0);
        for (size_t at = 0; at < 16 * MIB; at += PAGE) stamp(other + at, at + 1);
        MUST(!munmap(other, 16 * MIB) && !mincore((void *)((uintptr_t)address & -PAGE), PAGE, &is_local));
    }
}

static void *lone_page(void) { return map(MIB, 0) + MIB / 2; }

static pthread_mutex_t *mutex_in(void *page, int protocol, int robustness) {
    pthread_mutexattr_t kind;
    MUST(!pthread_mutexattr_init(&kind) && !pthread_mutexattr_setprotocol(&kind, protocol));
    MUST(!pthread_mutexattr_setrobust(&kind, robustness));
    MUST(!pthread_mutexattr_setpshared(&kind, robustness == PTHREAD_MUTEX_ROBUST));
    MUST(!pthread_mutex_init(page, &kind));
    return page;
}

static long futex(int *word, int operation, int value, long second_value, int *second, int third_value) {
    return syscall(SYS_futex, word, operation | FUTEX_PRIVATE_FLAG, value, second_value, second, third_value);
}

static void nothing(int number) { (void)number; }

static void *lock_and_unlock(void *mutex) {
    MUST(!pthread_mutex_lock(mutex) && !pthread_mutex_unlock(mutex));
    return NULL;
}

static void a_signal_restarts_a_wait_for_a_priority_mutex(void) {
    pthread_mutex_t *mutex = mutex_in(lone_page(), PTHREAD_PRIO_INHERIT, PTHREAD_MUTEX_STALLED);
    pthread_t thread;
    MUST(signal(SIGUSR1, nothing) != SIG_ERR && !pthread_mutex_lock(mutex));
    MUST(!pthread_create(&thread, NULL, lock_and_unlock, mutex));
    while (!(*(volatile unsigned *)mutex & FUTEX_WAITERS)) usleep(1000);
    force_out(mutex);
    MUST(!pthread_kill(thread, SIGUSR1) && !usleep(100000));
    MUST(!pthread_mutex_unlock(mutex) && !pthread_join(thread, NULL));
}

static void futex_operations_write_to_cold_and_untouched_pages(void) {
    int locks[] = {FUTEX_LOCK_PI, FUTEX_LOCK_PI2, FUTEX_TRYLOCK_PI}, other = 0;
    for (int is_cold = 0; is_cold < 2; is_cold++) {
        for (int i = 0; i < 4; i++) {
            int *word = lone_page();
            if (is_cold) word[1] = 7, force_out(word);
            if (i == 3) {
                MUST(!futex(&other, FUTEX_WAKE_OP, 1, 1, word, FUTEX_OP(FUTEX_OP_ADD, 5, FUTEX_OP_CMP_EQ, 0)) && *word == 5);
            } else {
                MUST(!futex(word, locks[i], 0, 0, NULL, 0) && *word == gettid());
                MUST(!futex(&other, FUTEX_TRYLOCK_PI, 0, 0, NULL, 0) && !futex(&other, FUTEX_UNLOCK_PI, 0, 0, NULL, 0));
                force_out(word);
                MUST(!futex(word, FUTEX_UNLOCK_PI, 0, 0, NULL, 0) && *word == 0);
            }
            MUST(word[1] == 7 * is_cold);
        }
    }
    MUST(futex(NULL, FUTEX_LOCK_PI, 0, 0, NULL, 0) == -1 && errno == EFAULT);
}

static int condition;

static void *await_requeue(void *word) {
    MUST(!futex(&condition, FUTEX_WAIT_REQUEUE_PI, 0, 0, word, 0) && (*(int *)word & FUTEX_TID_MASK) == gettid());
    return NULL;
}

static void a_waiter_is_requeued_to_a_cold_lock(void) {
    int *word = lone_page();
    pthread_t thread;
    long moved = 0;
    word[1] = 7;
    MUST(!pthread_create(&thread, NULL, await_requeue, word));
    while (!moved) force_out(word), moved = futex(&condition, FUTEX_CMP_REQUEUE_PI, 1, 1, word, 0);
    MUST(moved == 1 && !pthread_join(thread, NULL));
}

enum { BY_EXIT, BY_KILL, BY_TERM, BY_FAULT, BY_EXEC, ENDS };
static int end, is_by_other_thread;
static pthread_mutex_t *shared;
static volatile int is_holding;

static void die(void) {
    if (end == BY_KILL || end == BY_TERM) kill(getpid(), end == BY_KILL ? SIGKILL : SIGTERM), pause();
    if (end == BY_FAULT) __builtin_trap();
    if (end == BY_EXEC) execl("/bin/true", "true", NULL);
    _exit(0);
}

/* Locks `shared` and then two private mutexes, so the kernel's walk of the robust list must cross their evicted
 * pages. */
static void *hold(void *unused) {
    MUST(!pthread_mutex_lock(shared));
    pthread_mutex_t *plain = mutex_in(lone_page(), PTHREAD_PRIO_NONE, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_t *inheriting = mutex_in(lone_page(), PTHREAD_PRIO_INHERIT, PTHREAD_MUTEX_ROBUST);
    MUST(!pthread_mutex_lock(plain) && !pthread_mutex_lock(inheriting));
    force_out(plain), force_out(inheriting);
    if (!is_by_other_thread) die();
    for (is_holding = 1;;) pause();
    return unused;
}

static void a_shared_mutex_learns_of_every_kind_of_death(void) {
    for (int round = 0; round < 2 * ENDS; round++) {
        end = round % ENDS, is_by_other_thread = round / ENDS;
        shared = mutex_in(mmap(NULL, PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0), PTHREAD_PRIO_NONE, PTHREAD_MUTEX_ROBUST);
        pid_t child = fork();
        if (child == 0) {
            pthread_t thread;
            MUST(!prctl(PR_SET_DUMPABLE, end != BY_FAULT));
            if (!is_by_other_thread) hold(NULL);
            MUST(!pthread_create(&thread, NULL, hold, NULL));
            while (!is_holding) usleep(1000);
            die();
        }
        int status;
        MUST(waitpid(child, &status, 0) == child && (WIFSIGNALED(status) || status == 0));
        if (pthread_mutex_trylock(shared) != EOWNERDEAD) WRONG("the lock stayed with the dead in round %d", round);
    }
}

static int linger(void *word) {
    while (!((volatile int *)word)[PAGE]) sched_yield();
    return 0;
}

static void a_child_sets_and_clears_its_id_in_a_cold_page(void) {
    for (int is_killed = 0; is_killed < 2; is_killed++) {
        volatile int *word = lone_page();
        word[1] = 7, force_out((void *)word);
        int flags = CLONE_VM | CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID | SIGCHLD;
        pid_t child = clone(linger, map(MIB, 0) + MIB, flags, (void *)word, NULL, NULL, word);
        MUST(child > 0);
        while (*word != child) usleep(1000);
        force_out((void *)word);
        if (is_killed) MUST(!kill(child, SIGKILL));
        else word[PAGE] = 1;
        MUST(waitpid(child, NULL, 0) == child && word[0] == 0 && word[1] == 7);
    }
}

/* The C library registers no rseq area for a raw clone, so this child can put one on a page that it never touches. */
static int sleep_with_rseq(void *area) {
    if (syscall(SYS_rseq, area, 32, 0, 0x53053053)) return 1;
    for (volatile int *flags = (int *)area + PAGE; flags[0] = 1, !flags[1];) syscall(SYS_poll, NULL, 0, 50);
    return ((volatile int *)area)[1] < 0;
}

static void the_kernel_updates_a_cold_rseq_area(void) {
    volatile int *area = lone_page();
    pid_t child = clone(sleep_with_rseq, map(MIB, 0) + MIB, CLONE_VM | SIGCHLD, (void *)area);
    MUST(child > 0 && !usleep(50000));
    force_out((void *)area);
    MUST(!kill(child, SIGSTOP) && !usleep(10000) && !kill(child, SIGCONT));
    area[PAGE + 1] = 1;
    reap(child);
}

enum { CROWD = 600 };
static pthread_barrier_t barrier;

static void *keep_data_on_stack(void *tag) {
    char pages[4][PAGE] __attribute__((aligned(8)));
    for (int i = 0; i < 4; i++) stamp(pages[i], (uintptr_t)tag + i);
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < 4; i++) expect(pages[i], (uintptr_t)tag + i, "on a stack");
    return tag;
}

static void a_crowd_of_threads_faults_at_once(void) {
    static pthread_t threads[CROWD];
    MUST(!pthread_barrier_init(&barrier, NULL, CROWD));
    for (uintptr_t i = 0; i < CROWD; i++) MUST(!pthread_create(&threads[i], NULL, keep_data_on_stack, (void *)(4 * i + 1)));
    for (int i = 0; i < CROWD; i++) MUST(!pthread_join(threads[i], NULL));
}

static const struct scene scenes[] = {
    SCENE(a_signal_restarts_a_wait_for_a_priority_mutex), SCENE(futex_operations_write_to_cold_and_untouched_pages),
    SCENE(a_waiter_is_requeued_to_a_cold_lock), SCENE(a_shared_mutex_learns_of_every_kind_of_death),
    SCENE(a_child_sets_and_clears_its_id_in_a_cold_page), SCENE(the_kernel_updates_a_cold_rseq_area),
    SCENE(a_crowd_of_threads_faults_at_once),
};

int main(int count, char **arguments) {
    (void)count;
    if (PLAY(scenes, arguments[1])) puts("right");
}
