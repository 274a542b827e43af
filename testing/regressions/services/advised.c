// Gives parts of a paged heap advice, waits for the file `go`, and prints whatever is no longer as it was.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PART = 1 << 20, GUARD_INSTALL = 102, GUARD_REMOVE = 103 };
enum { GUARDED, WIPED, HIDDEN, LOCKED, CLOSED, PLAIN, PARTS = 64 };

static void expect(const char *what, int is_so) {
    if (!is_so) printf("wrong: %s\n", what);
}

static void *rest(void *unused) {
    nanosleep(&(struct timespec){.tv_sec = 1000}, NULL);
    expect("a sleep goes on", 0);
    return unused;
}

// The first byte there as a fork sees it, or -1 if that crashes.
static int in_fork(volatile char *place) {
    int status;
    if (!fork()) _exit(*place);
    wait(&status);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

int main(void) {
    setbuf(stdout, NULL);
    char(*heap)[PART] = mmap(NULL, PARTS * PART, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int part = 0; part < PARTS; part++) memset(heap[part], part + 1, PART);
    int has_guards = !madvise(heap[GUARDED], PART, GUARD_INSTALL);
    expect("the advice", !madvise(heap[WIPED], PART, MADV_WIPEONFORK) && !madvise(heap[HIDDEN], PART, MADV_DONTFORK));
    expect("the lock", !mlock(heap[LOCKED], PART) && !mprotect(heap[CLOSED], PART, PROT_NONE));
    pthread_create(&(pthread_t){0}, NULL, rest, NULL);
    pid_t unreaped = fork();
    if (!unreaped) _exit(7);
    puts("ready");
    while (access("go", F_OK)) usleep(20000);

    int status = 0;
    expect("an unreaped child", waitpid(unreaped, &status, 0) == unreaped && WEXITSTATUS(status) == 7);
    expect("a guard", !has_guards || in_fork(heap[GUARDED]) == -1);
    expect("a wiped part", in_fork(heap[WIPED]) == 0);
    expect("a hidden part", in_fork(heap[HIDDEN]) == -1);
    expect("a closed part", in_fork(heap[CLOSED]) == -1);
    expect("a plain part", in_fork(heap[PLAIN]) == PLAIN + 1);
    expect("a locked part", madvise(heap[LOCKED], PART, MADV_DONTNEED) == -1);
    madvise(heap[GUARDED], PART, GUARD_REMOVE);
    mprotect(heap[CLOSED], PART, PROT_READ);
    for (int part = 0; part < PARTS; part++) {
        int first = part == GUARDED && has_guards ? 0 : part + 1;
        expect("the contents", heap[part][0] == first && !memcmp(heap[part], heap[part] + 1, PART - 1));
    }
    puts("checked");
    pause();
}
