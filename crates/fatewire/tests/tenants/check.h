/* Helpers for the self-checking test programs. A failed check prints a line that starts "WRONG", and exits with 99. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, MIB = 1 << 20, RW = PROT_READ | PROT_WRITE, ANON = MAP_PRIVATE | MAP_ANONYMOUS };

#define WRONG(...) (dprintf(2, "WRONG: " __VA_ARGS__), dprintf(2, "\n"), _exit(99))
#define MUST(condition) ((condition) ? (void)0 : WRONG("line %d: %s (%m)", __LINE__, #condition))

static inline uint64_t mix(uint64_t x) {
    x *= 0x9E3779B97F4A7C15u;
    x = (x ^ x >> 32) * 0xD6E8FEB86659FD93u;
    return x ^ x >> 32;
}

/* Fills a page with a pattern derived from `tag`, which `expect` checks. Tag 0 gives zeros. */
static inline void stamp(void *page, uint64_t tag) {
    for (int i = 0; i < WORDS; i++) ((uint64_t *)page)[i] = tag * (2 * i + 1);
}

static inline void expect(const void *page, uint64_t tag, const char *when) {
    for (int i = 0; i < WORDS; i++) {
        uint64_t word = ((const volatile uint64_t *)page)[i];
        if (word != tag * (2 * i + 1)) WRONG("%s: %p word %d is %lx in a page tagged %lx", when, page, i, word, tag);
    }
}

static inline double micros(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static inline int ascending(const void *a, const void *b) { return (*(float *)a > *(float *)b) - (*(float *)a < *(float *)b); }

static inline char *map(size_t bytes, int flags) {
    char *memory = mmap(NULL, bytes, RW, ANON | flags, -1, 0);
    MUST(memory != MAP_FAILED);
    return memory;
}

/* Installs a seccomp filter that returns `verdict` for the call `forbidden`, and for all above `last_allowed`. */
static inline void filter(unsigned last_allowed, unsigned forbidden, unsigned verdict) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JGT, last_allowed, 1, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, forbidden, 0, 1), BPF_STMT(BPF_RET, verdict), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    MUST(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    MUST(!prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){5, steps}));
}

static inline void reap(pid_t child) {
    int status;
    MUST(child > 0 && waitpid(child, &status, 0) == child);
    if (status) WRONG("a child ended with wait status %#x", status);
}

/* A scene is one test case, chosen by the program's first argument. Those after a {NULL, NULL} entry are not listed. */
struct scene { const char *name; void (*play)(void); };
#define SCENE(name) {#name, name}
#define PLAY(scenes, name) play_scene(scenes, sizeof scenes / sizeof *scenes, name)

/* Runs the named scene and returns 1. Without a name, it prints the listed scenes and returns 0. */
static inline int play_scene(const struct scene *scenes, size_t count, const char *name) {
    for (size_t i = 0; !name && i < count && scenes[i].name; i++) puts(scenes[i].name);
    for (size_t i = 0; name && i < count; i++)
        if (scenes[i].name && !strcmp(name, scenes[i].name)) return scenes[i].play(), 1;
    if (name) WRONG("no scene is called %s", name);
    return 0;
}
