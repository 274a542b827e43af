// --local 32MiB. In each round one thread maps enough to need an evictor, while another calls exec a little later.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
enum { ROUNDS = 60 };
static char *self;

static void *replace(void *delay) {
    usleep((long)delay);
    execl(self, self, "again", NULL);
    abort();
}

int main(int count, char **arguments) {
    if (count > 1) return waitpid(-1, NULL, __WALL | WNOHANG) != -1;
    int wrong = 0, status;
    self = arguments[0];
    for (long round = 0; round < ROUNDS; round++) {
        if (!fork()) {
            pthread_attr_t small;
            pthread_attr_init(&small), pthread_attr_setstacksize(&small, 65536);
            if (pthread_create(&(pthread_t){0}, &small, replace, (void *)(round * round * 3))) abort();
            mmap(NULL, 64 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            pause();
        }
        wrong += wait(&status) < 0 || status;
    }
    printf("%d of %d new programs had a child or failed\n", wrong, ROUNDS);
    return wrong > 0;
}
