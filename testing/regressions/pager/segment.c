/* Attaches a System V segment over a used private block with SHM_REMAP, detaches it, and then maps a private file at the
 * freed addresses, writes it and makes it read-only, as the loader does. With an argument the block is unmapped first. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <unistd.h>
enum { PAGE = 4096, BYTES = 32 * PAGE, WORK = 16 << 20, RW = PROT_READ | PROT_WRITE };
static volatile char work[WORK];
int main(int count, char **arguments __attribute__((unused))) {
    int file = open(".", O_TMPFILE | O_RDWR, 0600), segment = shmget(IPC_PRIVATE, BYTES, 0600);
    if (segment < 0 || ftruncate(file, BYTES)) return 2;
    char *block = memset(mmap(0, BYTES, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, BYTES);
    if (count > 1) munmap(block, BYTES);
    if (shmat(segment, block, SHM_REMAP) != block || shmdt(block) || shmctl(segment, IPC_RMID, 0)) return 2;
    volatile char *table = mmap(block, BYTES, RW, MAP_PRIVATE | MAP_FIXED_NOREPLACE, file, 0);
    memset((char *)table, 7, BYTES), mprotect((char *)table, BYTES, PROT_READ);
    for (int i = 0; i < 30000; i++) work[rand() % WORK]++;
    for (long i = 0; i < BYTES; i++) if (table[i] != 7) return printf("WRONG: byte %ld was written as 7, and is %d\n", i, table[i]), 99;
    puts("right");
}
