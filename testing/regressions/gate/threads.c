// usage: threads discard|fork|allocate trigger|control
#include "scene.h"

static char *volatile memory;
static char *deed;

static void expect(int value, const char *otherwise) {
    long wrong = 0;
    for (size_t at = 0; at < MIB; at += PAGE) wrong += memory[at] != value;
    if (wrong) WRONG("%ld of 256 %s\n", wrong, otherwise);
}

static void *act(void *unused __attribute__((unused))) {
    int status = 0;
    while (!memory) usleep(1000);
    if (!strcmp(deed, "discard")) {
        NEED(!madvise(memory, MIB, MADV_DONTNEED));
        expect(0, "discarded pages have their old contents");
    } else if (!strcmp(deed, "allocate") ? !!filled(4 * MIB) : !fork()) {
        expect(7, "pages have lost their contents");
    } else {
        wait(&status);
    }
    _exit(status != 0);
}

// Each thread starts the next and ends. The last fills some memory, on which another then acts.
static void *relay(void *left) {
    pthread_detach(start_small(left ? relay : act, left - 1));
    if (!left) memory = filled(48 * MIB), pause();
    return 0;
}

int main(int count, char **words) {
    NEED(count == 3);
    deed = words[1], trigger = !strcmp(words[2], "trigger");
    for (int round = 0, status; round < 40; round++) {
        if (!fork()) {
            relay((void *)1000);
            if (trigger) pthread_exit(0);
            pause();
        }
        if (wait(&status) < 0 || status) WRONG("in round %d, with status %#x\n", round, status);
    }
    puts("right");
}
