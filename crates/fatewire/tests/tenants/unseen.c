/* Calls on a mapped file from programs whose system calls the file's server cannot easily inspect.
 *   unseen FILE              forbids inspection, and finds that a call which could tear a page is refused
 *   unseen FILE COMMAND...   checks that the file's first page is whole for as long as the command writes to it */
#include "check.h"
#include <sys/uio.h>

enum { PIECES = 1024 };

static void forbid_inspection(int file) {
    char *sent = memset(map(3 * MIB, 0), 7, 3 * MIB), *got = map(PAGE, 0);
    struct iovec pieces[PIECES];
    for (int i = 0; i < PIECES; i++) pieces[i] = (struct iovec){sent + 4 * i, 4};
    MUST(!prctl(PR_SET_DUMPABLE, 0));
    MUST(pwritev(file, pieces, PIECES, 0) < 0 && errno == EINVAL && preadv(file, pieces, PIECES, 0) < 0 && errno == EINVAL);
    MUST(pwrite(file, sent + 16, 2 * MIB, 0) < 0 && errno == EINVAL && pread(file, got, PAGE, 0) == PAGE);
    expect(got, 0, "after refused writes");
    MUST(pwrite(file, sent, 255, 5) == 255 && pwrite(file, sent + 16, PAGE, 0) == PAGE);
    MUST(pwrite(file, sent, 2 * MIB, 0) == 2 * MIB && pread(file, got, PAGE, 0) == PAGE && !memcmp(sent, got, PAGE));
}

static void watch(int file, char **command) {
    char page[PAGE];
    int status;
    pid_t writer = fork();
    if (!writer) MUST(dup2(file, 0) == 0 && !execv(command[0], command));
    while (!waitpid(writer, &status, WNOHANG)) MUST(pread(file, page, PAGE, 0) == PAGE && !memcmp(page, page + 1, PAGE - 1));
    MUST(!status);
}

int main(int count, char **arguments) {
    int file = open(arguments[1], O_RDWR);
    count > 2 ? watch(file, arguments + 2) : forbid_inspection(file);
    puts("right");
}
