// Fills 64 MiB. At SIGTERM it frees that unless it has an argument, takes half a second to save its work, and says so.
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv __attribute__((unused))) {
    sigset_t term;
    int number;
    sigemptyset(&term), sigaddset(&term, SIGTERM), sigprocmask(SIG_BLOCK, &term, 0);
    char *cache = mmap(0, 64 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(cache, 1, 64 << 20);
    if (write(1, "ready\n", 6) != 6 || sigwait(&term, &number)) return 2;
    if (argc == 1) munmap(cache, 64 << 20);
    usleep(500000);
    return write(1, "saved\n", 6) != 6;
}
