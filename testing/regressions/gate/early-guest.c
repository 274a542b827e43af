/* A small process calls vfork, grows, and then discards a page. The board has its id, for the script to kill it in that call. */
#include "test.h"

enum { READY, GO, GUEST };
static _Atomic u64 *board;

static void *host_a_guest(void *unused) {
    if (!vfork()) {
        for (board[GUEST] = 1; board[GUEST];) usleep(1000);
        _exit(0);
    }
    return unused;
}

int main(void) {
    board = open_board();
    if (!MUST(fork())) {
        pthread_attr_t small;
        pthread_attr_init(&small), pthread_attr_setstacksize(&small, 65536);
        pthread_create(&(pthread_t){0}, &small, host_a_guest, NULL);
        while (!board[GUEST]) usleep(1000);
        char *area = memset(map(16384), 1, PAGE);
        for (board[READY] = getpid(); !board[GO];) usleep(1000);
        _exit(madvise(area, PAGE, MADV_DONTNEED));
    }
    MUST(wait(NULL));
    board[GUEST] = 0;
    puts("right");
}
