/* Usage: holder FILE holds|hides|spawns|crowds|tries. All but the last lock a robust mutex in the file and then a private one, let the private
 * one's page go cold, say so, and wait. `hides` first forbids inspection, and `spawns` then does the rest in a new thread.
 * `crowds` has many idle threads, and stops as soon as the page has left. The last says whether the file's mutex was released. */
#include "../gate/scene.h"

#include <sys/prctl.h>

static void lock_new(pthread_mutex_t *mutex) {
    pthread_mutexattr_t how;
    pthread_mutexattr_init(&how), pthread_mutexattr_setrobust(&how, PTHREAD_MUTEX_ROBUST), pthread_mutexattr_setpshared(&how, PTHREAD_PROCESS_SHARED);
    NEED(!pthread_mutex_init(mutex, &how) && !pthread_mutex_lock(mutex));
}

static int is_crowded;

static void *idle(void *unused) { return pause(), unused; }

static void *hold(void *shared) {
    char *own = map(PAGE, MAP_PRIVATE);
    lock_new(shared), lock_new((pthread_mutex_t *)own);
    unsigned char is_local = 1;
    for (int round = 0; round < 12 && !is_crowded; round++) churn();
    for (int round = 0; round < 256 && is_crowded && is_local; round++) filled(MIB / 2), NEED(!mincore(own, PAGE, &is_local));
    NEED(!mincore(own, PAGE, &is_local));
    /* Any traced call would fetch the page, so nothing may allocate. */
    char line[32];
    NEED(write(1, line, sprintf(line, "%d %s\n", getpid(), is_local ? "local" : "remote")) > 0);
    pause();
    return NULL;
}

int main(int count, char **words) {
    NEED(count == 3);
    pthread_mutex_t *shared = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, open(words[1], O_RDWR), 0);
    NEED(shared != MAP_FAILED);
    if (!strcmp(words[2], "tries")) return puts(pthread_mutex_trylock(shared) == EOWNERDEAD ? "released" : "locked"), 0;
    churn();
    is_crowded = !strcmp(words[2], "crowds");
    for (int made = 0; made < 500 * is_crowded; made++) start_small(idle, NULL);
    if (!is_crowded && strcmp(words[2], "holds")) NEED(!prctl(PR_SET_DUMPABLE, 0));
    pthread_t thread;
    if (!strcmp(words[2], "spawns")) NEED(!pthread_create(&thread, NULL, hold, shared) && !pthread_join(thread, NULL));
    hold(shared);
}
