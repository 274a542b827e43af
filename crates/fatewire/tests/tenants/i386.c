/* A 32-bit program that needs no C library. It maps and writes memory, forks, and exits with its child's status, 7. */
static int call(int number, int a, int b, int c) {
    __asm__ volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b), "d"(c) : "memory");
    return number;
}

void _start(void) {
    enum { EXIT = 1, FORK = 2, WAITPID = 7, BRK = 45, BYTES = 8 << 20 };
    int start = call(BRK, 0, 0, 0), status = 0;
    volatile char *memory = (char *)(long)start;
    call(BRK, start + BYTES, 0, 0);
    for (int at = 0; at < BYTES; at += 4096) memory[at] = 7;
    if (call(FORK, 0, 0, 0) == 0) call(EXIT, memory[BYTES / 2], 0, 0);
    call(WAITPID, -1, (long)&status, 0);
    call(EXIT, status >> 8, 0, 0);
}
