/* Obeys lines on stdin, on the files of the working folder, and answers each with a line.
   r FILE PAGE | w FILE PAGE VALUE | p FILE PAGE VALUE (part of a page) | d FILE PAGE | f FILE (fsync) | x STATUS | c (crash)
   It says "term" at SIGTERM, and goes on. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>
static void on_term(int number __attribute__((unused))) { (void)!write(1, "term\n", 5); }
int main(int argc, char **argv __attribute__((unused))) {
    static long data[512] __attribute__((aligned(4096)));
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    if (argc > 1) signal(SIGTERM, on_term);
    setlinebuf(stdout);
    puts("ready");
    for (char line[300], op, name[300]; fgets(line, sizeof line, stdin);) {
        long page = 0, value = 0;
        sscanf(line, "%c %s %ld %ld", &op, name, &page, &value);
        if (op == 'x') return atoi(name);
        if (op == 'c') raise(SIGSEGV);
        for (int i = 0; i < 512; i++) data[i] = value;
        int fd = open(name, O_RDWR | O_CREAT, 0644);
        int ok = fd < 0 ? 0
               : op == 'r' ? pread(fd, data, 4096, page * 4096) == 4096
               : op == 'w' ? pwrite(fd, data, 4096, page * 4096) == 4096
               : op == 'p' ? pwrite(fd, data, 8, page * 4096) == 8
               : op == 'f' ? !fsync(fd)
               : !fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, page * 4096, 4096);
        int error = errno;
        close(fd);
        if (ok) printf("%ld\n", data[0]); else printf("error %s\n", strerror(error));
    }
}
