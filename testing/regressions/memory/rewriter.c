// rewriter MIB SHIFT: fills an array of which half compresses, waits for a line, and then rewrites and checks it three times.
// With SHIFT=1 each pass puts the compressible half in the other's place. Its size and its compressed size never change.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
typedef unsigned long u64;
static int shift;
static void image(u64 *words, u64 page, int pass) {
    u64 s = page * 0x9e3779b97f4a7c15 + pass + 1, is_noise = (page / 128 + pass * shift) % 2;
    for (int i = 0; i < 512; i++) {
        if (is_noise || !i) s ^= s << 13, s ^= s >> 7, s ^= s << 17;
        words[i] = s;
    }
}
int main(int argc __attribute__((unused)), char **argv) {
    u64 pages = atol(argv[1]) * 256, *array = aligned_alloc(4096, pages * 4096), wanted[512];
    shift = atoi(argv[2]);
    for (u64 page = 0; page < pages; page++) {
        image(array + page * 512, page, 0);
        if (page % 256 == 0) usleep(30000);
    }
    puts("ready");
    fflush(stdout);
    getchar();
    for (int pass = 1; pass <= 3; pass++)
        for (u64 page = 0; page < pages; page++) {
            image(wanted, page, pass - 1);
            if (memcmp(wanted, array + page * 512, 4096)) return puts("wrong"), 1;
            image(array + page * 512, page, pass);
        }
    puts("right");
}
