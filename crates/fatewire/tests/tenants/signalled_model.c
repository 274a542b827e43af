/* Runs the model under a seeded stream of signals: handled ones, ignored ones, and stops with their continues.
 * Usage: signalled_model SEED THREADS STEPS FILE. It runs seed after seed, until a file named FILE.done exists. */
#define main run_model
#include "model.c"
#undef main

enum { COLD_PAGES = 512 };

static char *cold;
static _Atomic uint64_t handled;

/* A handler faults too, perhaps in the middle of another fault or of a traced call. */
static void check_cold_page(int number) {
    uint64_t page = mix(number + handled++) % COLD_PAGES;
    expect(cold + page * PAGE, page + 1, "in a handler");
}

static void run_round(uint64_t seed, char **arguments) {
    char text[32];
    sprintf(text, "%lu", seed);
    pid_t child = fork();
    if (child == 0) {
        MUST(!setpgid(0, 0) && freopen("/dev/null", "w", stdout));
        _exit(run_model(5, (char *[]){arguments[0], text, arguments[2], arguments[3], arguments[4]}));
    }
    setpgid(child, child);
    int status;
    for (uint64_t random = mix(seed); !waitpid(child, &status, WNOHANG); usleep(mix(++random) % 3000)) {
        /* Signals that are ignored or only stop go to the whole group. The others would kill the programs that the
         * model spawns. */
        int number = (int[]){SIGUSR1, SIGRTMIN, SIGUSR2, SIGCHLD, SIGWINCH, SIGURG, SIGCONT, SIGSTOP}[mix(++random) % 8];
        kill(number == SIGUSR1 || number == SIGRTMIN ? child : -child, number);
        if (number == SIGSTOP) usleep(mix(++random) % 2000), kill(-child, SIGCONT);
    }
    if (status) WRONG("seed %lu ended with wait status %#x", seed, status);
}

int main(int count, char **arguments) {
    char *done;
    struct sigaction handler = {.sa_handler = check_cold_page, .sa_flags = SA_RESTART};
    MUST(count == 5 && asprintf(&done, "%s.done", arguments[4]) > 0 && signal(SIGUSR2, SIG_IGN) != SIG_ERR);
    MUST(!sigaction(SIGUSR1, &handler, NULL) && !sigaction(SIGRTMIN, &handler, NULL) && !sigaction(SIGURG, &handler, NULL));
    cold = map(COLD_PAGES * PAGE, 0);
    for (uint64_t page = 0; page < COLD_PAGES; page++) stamp(cold + page * PAGE, page + 1);
    uint64_t seed = atol(arguments[1]);
    do {
        run_round(seed++, arguments);
        dprintf(1, "pass\n");
    } while (access(done, F_OK));
    puts("right");
}
