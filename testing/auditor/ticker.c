/* ticker NAME MIB ADDRESS PORT [SECONDS]: checks and changes its memory, and tells an observer by UDP that it runs.
 *
 * A datagram has its name, a number drawn at its start, a count, the time at which the round began, and `ok` or `WRONG`.
 * SIGUSR1 has it put back an old page, and SIGUSR2 an old count. */
#include <arpa/inet.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, VISITS = 16, REST_US = 8000 };

static uint32_t life;
static volatile sig_atomic_t planted;

static void plant(int number) { planted = number; }

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 31) * 0x9e3779b97f4a7c15;
    return x ^ x >> 29;
}

/* One image in four compresses. */
static void draw(uint64_t *image, size_t page, uint32_t version) {
    uint64_t key = mix(mix((uint64_t)life << 32 | page) + version);
    for (size_t i = 0; i < WORDS; i++) image[i] = mix(key + (key % 4 ? i : i % 32));
}

static long long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

int main(int count, char **arguments) {
    if (count < 5 || getrandom(&life, sizeof life, 0) < 0) return 4;
    signal(SIGUSR1, plant);
    signal(SIGUSR2, plant);
    size_t pages = atoi(arguments[2]) * 256;
    struct sockaddr_in observer = {AF_INET, htons(atoi(arguments[4])), {inet_addr(arguments[3])}, {0}};
    int out = socket(AF_INET, SOCK_DGRAM, 0);
    uint64_t (*memory)[WORDS] = mmap(NULL, pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    uint32_t *versions = calloc(pages, sizeof *versions);
    if (out < 0 || memory == MAP_FAILED || !versions) return 4;
    for (size_t page = 0; page < pages; page++) draw(memory[page], page, 0);

    long long end = count > 5 ? now() + atof(arguments[5]) * 1e9 : INT64_MAX;
    for (long long round = 1, began; (began = now()) < end; round++) {
        int is_wrong = 0;
        for (int visit = 0; visit < VISITS; visit++) {
            uint64_t image[WORDS];
            size_t page = random() % pages;
            if (planted == SIGUSR1) draw(memory[page], page, versions[page] - 1);
            if (planted == SIGUSR2) round -= 10;
            if (planted) planted = 0;
            draw(image, page, versions[page]);
            int differs = memcmp(image, memory[page], PAGE) != 0;
            if (differs || visit % 4 == 0) draw(memory[page], page, ++versions[page]);
            is_wrong |= differs;
        }
        char line[128];
        int length = snprintf(line, sizeof line, "%s %u %lld %lld %s", arguments[1], life, round, began, is_wrong ? "WRONG" : "ok");
        sendto(out, line, length, 0, (struct sockaddr *)&observer, sizeof observer);
        usleep(REST_US);
    }
    return 0;
}
