// Threads make calls that cannot be resumed, while another closes pipes that have nothing to do with them.
// Usage: bystander SCENE TRIGGER. It exits with 1 if a call is cut short within three seconds.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static pthread_t start(void *(*work)(void *), long argument) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, work, (void *)argument)) _exit(2);
    return thread;
}

static void *closer(void *unused) {
    for (int ends[2]; !pipe(ends); close(ends[1])) close(ends[0]);
    return unused;
}

static void *sender(void *fd) {
    while (send((long)fd, "a", 1, 0) == 1) usleep(50);
    return NULL;
}

static void *receiver(void *unused) {
    int ends[2], on = 1;
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) || setsockopt(ends[0], SOL_SOCKET, SO_PASSCRED, &on, sizeof on)) _exit(2);
    for (start(sender, ends[1]);;) {
        char bytes[4], control[64];
        struct iovec vector = {bytes, sizeof bytes};
        struct msghdr message = {.msg_iov = &vector, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
        long got = recvmsg(ends[0], &message, MSG_WAITALL);
        if (got != 4 || !message.msg_controllen) {
            printf("recvmsg returned %ld of 4 bytes, with %zu bytes of credentials\n", got, message.msg_controllen);
            fflush(stdout), _exit(1);
        }
    }
    return unused;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void *late_reader(void *fd) {
    char bytes[65536];
    usleep(10000);
    while (read((long)fd, bytes, sizeof bytes) > 0) {}
    return NULL;
}

static void *lingerer(void *unused) {
    static char bytes[65536];
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    struct linger linger = {1, 20};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, length) || listen(listener, 1) || getsockname(listener, (void *)&address, &length)) _exit(2);
    for (;;) {
        int near = socket(AF_INET, SOCK_STREAM, 0);
        if (connect(near, (void *)&address, length) || setsockopt(near, SOL_SOCKET, SO_LINGER, &linger, sizeof linger)) _exit(2);
        int far = accept(listener, NULL, NULL);
        while (send(near, bytes, sizeof bytes, MSG_DONTWAIT) > 0) {}
        double began = now();
        pthread_t reader = start(late_reader, far);
        close(near);
        if (now() - began < 0.01) {
            puts("a lingering close returned before its peer had begun to read");
            fflush(stdout), _exit(1);
        }
        pthread_join(reader, NULL);
        close(far);
    }
    return unused;
}

int main(int count, char **words) {
    if (count != 3) return 2;
    for (int i = 0; i < 3; i++) start(strcmp(words[1], "linger") ? receiver : lingerer, 0);
    if (strcmp(words[2], "none")) start(closer, 0);
    sleep(3);
    _exit(0);
}
