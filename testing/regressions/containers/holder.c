/* Usage: holder MIB [ROUNDS]. Fills memory, says "ready", and checks it again and again. It exits with 99 at a wrong word.
 * It answers SIGQUIT, SIGUSR1 and SIGWINCH with a line, and goes on. */
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void note(int number __attribute__((unused))) { (void)!write(1, "signal\n", 7); }

int main(int count, char **arguments) {
    signal(SIGQUIT, note), signal(SIGUSR1, note), signal(SIGWINCH, note);
    size_t words = (size_t)atol(arguments[1]) << 17;
    volatile uint64_t *memory = malloc(words * 8);
    for (size_t i = 0; i < words; i++) memory[i] = i * 0x9e3779b97f4a7c15;
    dprintf(1, "ready\n");
    for (long round = count > 2 ? atol(arguments[2]) : 1 << 30; round > 0; round--) {
        for (size_t i = 0; i < words; i++)
            if (memory[i] != i * 0x9e3779b97f4a7c15) return puts("WRONG"), 99;
        if (round > 1) usleep(500000);
    }
    puts("right");
}
