/* Usage: calls times MIB | calls serve | calls connect COUNT
 *
 * `times` maps MIB, which may make it a paged process, and writes the microseconds of some calls to the file `figures`.
 * `serve` gives each connection to `socket` a thread, which echoes one request. `connect` makes such connections, and checks them. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define BYTES 65536
static const struct sockaddr_un address = {AF_UNIX, "socket"};
static char *area;
static int file;

static void require(int holds) {
    if (!holds) perror("WRONG"), _exit(1);
}

static char *map(size_t bytes) {
    char *start = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return require(start != MAP_FAILED), start;
}

static void await(pid_t child) {
    int status;
    require(waitpid(child, &status, 0) == child && status == 0);
}

static void *echo(void *given) {
    char request[1024];
    int peer = (long)given;
    if (peer) require(write(peer, request, read(peer, request, sizeof request)) > 0), close(peer);
    return NULL;
}

static void time_getppid(void) { syscall(SYS_getppid); }
static void time_close(void) { close(dup(file)); }
static void time_map(void) { munmap(memset(map(BYTES), 1, 1), BYTES); }
static void time_map_file(void) { munmap(mmap(NULL, BYTES, PROT_READ, MAP_PRIVATE, file, 0), BYTES); }
static void time_discard(void) { *area = 1, require(!madvise(area, BYTES, MADV_DONTNEED) && !*area); }

static void time_thread(void) {
    pthread_t thread;
    require(!pthread_create(&thread, NULL, echo, NULL) && !pthread_join(thread, NULL));
}

static void time_spawn(void) {
    pid_t child = vfork();
    if (!child) _exit(execl("/bin/true", "true", NULL));
    await(child);
}

static void time_fork(void) {
    pid_t child = fork();
    if (!child) _exit(execl("/bin/true", "true", NULL));
    await(child);
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static double mean(void (*call)(void)) {
    double began = now(), calls = 0;
    for (; now() - began < 1e5; calls += 16) {
        for (int i = 0; i < 16; i++) call();
    }
    return (now() - began) / calls;
}

static void leave(int number) { _exit(number != SIGTERM); }

int main(int count, char **given) {
    long amount = count > 2 ? atol(given[2]) : 0;
    if (!strcmp(given[1], "times")) {
        area = map(amount << 20), file = open("/bin/true", O_RDONLY);
        int figures = creat("figures", 0644), items = 0;
#define TIME(name) dprintf(figures, "%c\"" #name "\": %f", items++ ? ',' : '{', mean(time_##name))
        TIME(getppid), TIME(close), TIME(map), TIME(map_file), TIME(discard), TIME(thread), TIME(spawn), TIME(fork);
        dprintf(figures, "}");
    } else if (!strcmp(given[1], "serve")) {
        int listener = socket(AF_UNIX, SOCK_STREAM, 0);
        signal(SIGTERM, leave);
        require(!bind(listener, &address, sizeof address) && !listen(listener, 128));
        /* The first connection only asks whether it listens. */
        close(accept(listener, NULL, NULL));
        for (pthread_t thread;; pthread_detach(thread))
            require(!pthread_create(&thread, NULL, echo, (void *)(long)accept(listener, NULL, NULL)));
    } else {
        for (long number = 0, answer; number < amount; number++) {
            int server = socket(AF_UNIX, SOCK_STREAM, 0);
            require(!connect(server, &address, sizeof address) && write(server, &number, 8) == 8);
            require(read(server, &answer, 8) == 8 && answer == number && !close(server));
        }
    }
}
