/* Makes 4,000 mappings of 256 KiB, which are shared if there is an argument, and writes four pages of each. */
#include <err.h>
#include <sys/mman.h>

int main(int argc, char **argv) {
    (void)argv;
    int flags = MAP_ANONYMOUS | (argc > 1 ? MAP_SHARED : MAP_PRIVATE);
    for (int n = 0; n < 4000; n++) {
        char *map = mmap(0, 256 << 10, PROT_READ | PROT_WRITE, flags, -1, 0);
        if (map == MAP_FAILED) err(1, "mmap");
        for (int page = 0; page < 4; page++) map[page * 4096] = 1;
    }
}
