// usage: ids SCENE trigger|control
// It sets the next process id, so it runs only in a pid namespace that was made for it.
#include "scene.h"
#include <sys/ioctl.h>

static void give_next(pid_t id) {
    NEED(getenv("HAS_OWN_IDS"));
    int last = open("/proc/sys/kernel/ns_last_pid", O_WRONLY);
    NEED(dprintf(last, "%d", id - 1) > 0 && !close(last));
}

static _Atomic pid_t *freers;

static void *free_lazily(void *unused __attribute__((unused))) {
    freers[++*freers] = gettid();
    char *page = filled(PAGE);
    do madvise(page, PAGE, MADV_FREE);
    while (trigger);
    return 0;
}

enum { COUNT = 20000 };

// A child sends the numbers below COUNT through a pipe. It is stopped and continued while the pipe is full.
static void send_numbers(pid_t id) {
    static int numbers[3 * COUNT];
    int ends[2], queued = 0;
    size_t done = 0;
    NEED(!pipe(ends));
    give_next(id);
    pid_t child = fork();
    if (!child) {
        for (int i = 0; i < COUNT; i++) numbers[i] = i;
        for (ssize_t more; done < 4 * COUNT; done += more) NEED((more = write(ends[1], (char *)numbers + done, 4 * COUNT - done)) > 0);
        _exit(0);
    }
    close(ends[1]);
    while (queued < 65536) usleep(100), ioctl(ends[0], FIONREAD, &queued);
    NEED(!kill(child, SIGSTOP) && waitpid(child, 0, WUNTRACED) == child && !kill(child, SIGCONT));
    for (ssize_t more; (more = read(ends[0], (char *)numbers + done, sizeof numbers - done)) > 0;) done += more;
    close(ends[0]), wait(0);
    if (done != 4 * COUNT) WRONG("process %d wrote %d bytes, and %zu arrived\n", child, 4 * COUNT, done);
}

// Workers exit while (the trigger), or after, their other threads call MADV_FREE. Then those threads' ids come round again.
static void write_twice(void) {
    freers = (void *)map(8 * PAGE, MAP_SHARED);
    for (int i = 0; i < 1000; i++) {
        if (!fork()) {
            pthread_t threads[4];
            for (int j = 0; j < 4; j++) threads[j] = start_small(free_lazily, 0);
            for (int j = 0; j < 4; j++) trigger ? usleep(i * 37 % 700) : pthread_join(threads[j], 0);
            _exit(0);
        }
        wait(0);
    }
    map(MIB, MAP_SHARED);
    for (int i = 1; i <= *freers; i++)
        if (freers[i]) send_numbers(freers[i]);
}

int main(int count, char **words) {
    NEED(count == 3);
    trigger = !strcmp(words[2], "trigger");
    SCENE("write-twice", write_twice());
    puts("right");
}
