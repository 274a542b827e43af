/* What a parent finds right after its child has ended. Usage: exits SCENE CHILD_MIB */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#define MUST(c) ((c) ? (void)0 : (printf("SETUP line %d: %s (%m)\n", __LINE__, #c), exit(2)))
enum { ROUNDS = 40 };
static void grow(int mib) {
    if (mib) memset(mmap(0, (size_t)mib << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, (size_t)mib << 20);
}
int main(int count __attribute__((unused)), char **given) {
    char *scene = given[1], name[64], command[200];
    int mib = atoi(given[2]), bad = 0, fd;
    if (!strcmp(scene, "grow")) return grow(mib), 0;
    sprintf(name, "./scratch-%d", getpid()), sprintf(command, "cp /proc/%d/exe %s", getpid(), name), MUST(!system(command));
    for (int round = 0; round < ROUNDS; round++) {
        pid_t child = fork();
        if (!strcmp(scene, "busy")) { /* run a program, and then replace it, as a build does */
            if (!child) execl(name, name, "grow", given[2], NULL), _exit(2);
            MUST(waitpid(child, 0, 0) == child);
            (fd = open(name, O_WRONLY)) < 0 ? bad += errno == ETXTBSY : close(fd);
        } else if (!strcmp(scene, "lock")) { /* a database locks and maps its file, and the next one starts when it has ended */
            if (!child) fd = open(name, O_RDWR), flock(fd, LOCK_EX), mmap(0, 4096, PROT_READ, MAP_SHARED, fd, 0), grow(mib), _exit(0);
            MUST(waitpid(child, 0, 0) == child);
            bad += flock(fd = open(name, O_RDWR), LOCK_EX | LOCK_NB) != 0, close(fd);
        } else { /* an event loop learns of the exit from a pidfd */
            if (!child) usleep(2000), grow(mib), _exit(0);
            MUST((fd = syscall(SYS_pidfd_open, child, 0)) >= 0 && poll(&(struct pollfd){fd, POLLIN, 0}, 1, -1) == 1 && !close(fd));
            if (waitpid(child, 0, WNOHANG) != child) bad++, waitpid(child, 0, 0);
        }
        usleep(30000);
    }
    unlink(name);
    printf("%s: %d of %d rounds were wrong\n", scene, bad, ROUNDS);
    return bad != 0;
}
