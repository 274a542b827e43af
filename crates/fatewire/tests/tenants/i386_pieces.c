/* A 32-bit program that needs no C library. It writes and reads the first page of its standard input in 1,024 pieces,
 * makes each kind of call with a length that ends within a page, and exits with 0 if every call is served in full. */
enum { EXIT = 1, READ = 3, WRITE = 4, LSEEK = 19, READV = 145, WRITEV = 146, PREAD = 180, PWRITE = 181 };
enum { PREADV = 333, PWRITEV = 334, PREADV2 = 378, PWRITEV2 = 379, PAGE = 4096, PIECES = 1024 };

static char page[PAGE];
static struct { char *start; int bytes; } pieces[PIECES];

/* The sixth argument, which only the calls with flags have, is zero. */
static void must_give(int wanted, int number, int a, void *b, int c, int position) {
    __asm__ volatile("push %%ebp; xor %%ebp, %%ebp; int $0x80; pop %%ebp"
                     : "+a"(number) : "b"(a), "c"(b), "d"(c), "S"(position), "D"(0) : "memory");
    if (number != wanted) __asm__ volatile("int $0x80" : : "a"(EXIT), "b"(1));
}

void _start(void) {
    for (int i = 0; i < PIECES; i++) pieces[i].start = page + 4 * i, pieces[i].bytes = 4;
    for (int round = 0; round < 100; round++) {
        for (int i = 0; i < PAGE; i++) ((volatile char *)page)[i] = round;
        must_give(PAGE, round % 2 ? PWRITEV : PWRITEV2, 0, pieces, PIECES, 0);
        must_give(PAGE, round % 2 ? PREADV : PREADV2, 0, pieces, PIECES, 0);
    }
    must_give(PAGE, LSEEK, 0, (void *)PAGE, 0, 0);
    must_give(1000, WRITE, 0, page, 1000, 0), must_give(1000, READ, 0, page, 1000, 0);
    must_give(PAGE, WRITEV, 0, pieces, PIECES, 0), must_give(PAGE, READV, 0, pieces, PIECES, 0);
    must_give(1000, PWRITE, 0, page, 1000, PAGE), must_give(1000, PREAD, 0, page, 1000, PAGE);
    must_give(0, EXIT, 0, 0, 0, 0);
}
