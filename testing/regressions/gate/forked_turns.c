// usage: turns SCENE trigger|control
#include "scene.h"
#include <spawn.h>
#include <sys/socket.h>

static pid_t launch(char *scene) {
    pid_t child;
    NEED(!posix_spawn(&child, self, 0, 0, (char *[]){self, scene, trigger ? "trigger" : "control", 0}, environ));
    return child;
}

// In a mapped file, which is never paged: when the younger process last touched a page, and since when it has been exempt from turns.
static volatile struct { double touched, exempt; } *board, unseen;

// Writes to random pages, and never ends.
static void *work(void *memory) {
    for (unsigned seed = 1;; board->touched = now()) ((volatile char *)memory)[rand_r(&seed) % (64 * MIB)]++;
    return 0;
}

static void open_socket(void) { NEED(socket(AF_INET, SOCK_DGRAM, 0) > 2); }

static void fork_child(void) {
    if (!fork()) _exit(0);
    wait(0);
}

// It forks before (the trigger), or after, it has grown.
static void early_fork(void) {
    if (trigger) fork_child();
    char *memory = map(64 * MIB, MAP_PRIVATE);
    if (!trigger) fork_child();
    board->exempt = now();
    work(memory);
}

static void beside_hog(char *scene, const char *what) {
    board->touched = board->exempt = 0;
    pid_t hog = launch("hog");
    usleep(300000);
    pid_t younger = launch(scene);
    double longest = 0;
    while (!board->exempt) usleep(10000);
    for (double waited = 0; now() < board->exempt + 5 || waited > 1; usleep(10000))
        if ((waited = now() - (board->touched > board->exempt ? board->touched : board->exempt)) > longest) longest = waited;
    kill(hog, SIGTERM), kill(younger, SIGTERM), wait(0), wait(0);
    if (longest > 3) WRONG("a process that %s waited %.1f s for one page\n", what, longest);
}

// Two ranks work on memory of their own, and wait for each other by polling a file that both have mapped.
static void rank(int own) {
    if (!trigger) open_socket();
    volatile int *steps = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, open("steps", O_RDWR), 0);
    char *memory = map(24 * MIB, MAP_PRIVATE);
    unsigned seed = 1;
    for (int step = 1; step <= 20; step++) {
        for (int i = 0; i < 6000; i++) memory[rand_r(&seed) % (24 * MIB)]++;
        for (steps[own] = step; steps[!own] < step;) sched_yield();
    }
    _exit(0);
}

static void ranks(void) {
    NEED(!ftruncate(open("steps", O_RDWR | O_CREAT | O_TRUNC, 0600), PAGE));
    launch("rank0"), launch("rank1");
    wait(0), wait(0);
}

int main(int count, char **words) {
    NEED(count == 3);
    self = words[0], trigger = !strcmp(words[2], "trigger");
    int file = open("board", O_RDWR | O_CREAT, 0600);
    NEED(!ftruncate(file, PAGE) && (board = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) != MAP_FAILED);
    SCENE("hog", (board = &unseen, work(map(64 * MIB, MAP_PRIVATE))));
    SCENE("forker", early_fork());
    SCENE("early-fork", beside_hog("forker", "has forked"));
    SCENE("rank0", rank(0));
    SCENE("rank1", rank(1));
    SCENE("ranks", ranks());
    puts("right");
}
