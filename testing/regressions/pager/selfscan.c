/* Reads one byte of every page of its own readable and writable private mappings, as a conservative collector or a
 * crash reporter does. With an argument it calls mlockall instead. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
int main(int count, char **arguments __attribute__((unused))) {
    if (count > 1) return mlockall(MCL_CURRENT) ? (perror("mlockall"), 99) : (puts("right"), 0);
    char *volatile heap __attribute__((unused)) = memset(malloc(16 << 20), 1, 16 << 20), line[512], rights[8];
    FILE *maps = fopen("/proc/self/maps", "r");
    for (unsigned long from, to; fgets(line, sizeof line, maps);)
        if (sscanf(line, "%lx-%lx %4s", &from, &to, rights) == 3 && !strcmp(rights, "rw-p")) {
            fputs(line, stderr);
            for (; from < to; from += 4096) (void)*(volatile char *)from;
        }
    puts("right");
}
