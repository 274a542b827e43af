/* A program whose working set the test controls. It ends with "right" when its input does.
 *
 *   hot_set MIB         fills that much, and then checks its first N MiB at random, where N is the last number on its input
 *   hot_set MIB spin    fills it, and then computes in registers, without a system call, until SIGTERM
 *   hot_set MIB wait    fills it, and then waits in one call with a timeout, which nothing may cut short
 *
 * A second word after the mode starts a thread first, so that the process is attached to and has no evictor. */
#include "check.h"
#include <poll.h>
#include <sys/epoll.h>

static volatile sig_atomic_t is_stopped;

static void stop(int signal) { is_stopped = signal; }
static void *nothing(void *argument) { return argument; }

static void follow_input(char *memory) {
    struct pollfd input = {0, POLLIN, 0};
    char line[32];
    setvbuf(stdin, NULL, _IONBF, 0);
    for (uint64_t step = 0, hot = 0;;) {
        if (poll(&input, 1, hot ? 0 : -1) > 0) {
            if (!fgets(line, sizeof line, stdin)) return;
            hot = atol(line) * (MIB / PAGE);
        }
        for (int i = 0; hot && i < 100; i++) {
            uint64_t page = mix(++step) % hot;
            expect(memory + page * PAGE, page + 1, "a hot page");
        }
    }
}

/* Counts in a general register and in eight SSE registers until SIGTERM, and then checks that they all agree. */
static void spin(void) {
    uint64_t count = 0, sum;
#define EACH(F) F(0) F(1) F(2) F(3) F(4) F(5) F(6) F(7)
#define CLEAR(n) "pxor %%xmm" #n ", %%xmm" #n "\n"
#define STEP(n) "paddq %%xmm8, %%xmm" #n "\n"
#define ADD(n) "paddq %%xmm" #n ", %%xmm8\n"
#define NAME(n) "xmm" #n,
    __asm__ volatile("movq %3, %%xmm8\n" EACH(CLEAR) "1: inc %0\n" EACH(STEP) "cmpl $0, %2\n je 1b\n" EACH(ADD) "movq %%xmm8, %1"
                     : "+&r"(count), "=r"(sum) : "m"(is_stopped), "r"(1L) : EACH(NAME) "xmm8", "cc");
    MUST(sum == 8 * count + 1);
}

static void wait_for_input(void) {
    struct epoll_event event = {.events = EPOLLIN};
    int poller = epoll_create1(0);
    MUST(!epoll_ctl(poller, EPOLL_CTL_ADD, 0, &event));
    MUST(epoll_wait(poller, &event, 1, 3600 * 1000) == 1);
}

int main(int count, char **arguments) {
    uint64_t pages = atol(arguments[1]) * (MIB / PAGE);
    pthread_t thread;
    if (count > 3) MUST(!pthread_create(&thread, NULL, nothing, NULL) && !pthread_join(thread, NULL));
    char *memory = map(pages * PAGE, 0);
    for (uint64_t page = 0; page < pages; page++) stamp(memory + page * PAGE, page + 1);
    signal(SIGTERM, stop);
    dprintf(1, "filled\n");
    if (count == 2) follow_input(memory);
    else if (!strcmp(arguments[2], "spin")) spin();
    else wait_for_input();
    for (uint64_t page = 0; page < pages; page++) expect(memory + page * PAGE, page + 1, "the end");
    dprintf(1, "right\n");
}
