/* The main thread leaves with pthread_exit, and another thread then makes an io_uring and uses it. With an argument the
 * main thread stays. */
#include <liburing.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void *work(void *unused __attribute__((unused))) {
    struct io_uring ring;
    usleep(300000);
    int result = io_uring_queue_init(4, &ring, 0);
    if (result) printf("WRONG: io_uring_setup: %s\n", strerror(-result)), exit(99);
    io_uring_prep_nop(io_uring_get_sqe(&ring));
    if ((result = io_uring_submit_and_wait(&ring, 1)) != 1) printf("WRONG: io_uring_enter: %s\n", strerror(-result)), exit(99);
    puts("right"), exit(0);
}
int main(int count, char **arguments __attribute__((unused))) {
    pthread_create(&(pthread_t){0}, 0, work, 0);
    if (count > 1) pause();
    pthread_exit(0);
}
