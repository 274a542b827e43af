/* Usage: rare_calls discard|title. Makes a call on memory that goes remote, and prints what the kernel then shows. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, BYTES = 4 << 20 };

static char *filled(size_t bytes) {
    return memset(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, bytes);
}

/* Touches other memory until the page has left, if it is going to. */
static void push_out(char *page) {
    unsigned char is_local = 1;
    for (int round = 0; round < 4 && !mincore(page, PAGE, &is_local) && is_local; round++) munmap(filled(64 << 20), 64 << 20);
}

static int discard(int is_control) {
    char *memory = filled(BYTES);
    if (!is_control && mlock(memory + BYTES - PAGE, PAGE)) return puts("set-up failed");
    push_out(memory);
    struct iovec range = {memory, BYTES};
    long result = syscall(SYS_process_madvise, syscall(SYS_pidfd_open, getppid(), 0), &range, 1, MADV_DONTNEED, 0);
    int error = errno, zeroed = 0;
    for (int at = 0; at < BYTES; at += PAGE) zeroed += !memory[at];
    return printf("%ld (%s), and %d pages read as zeros\n", result, strerror(error), zeroed);
}

static int title(int is_control) {
    char *text = strcpy(filled(PAGE), "my title"), shown[16] = "";
    unsigned long start = (unsigned long)text, end = start + strlen(text) + 1, heap = (unsigned long)sbrk(0);
    struct prctl_mm_map map = {.start_code = 1 << 24, .end_code = 2 << 24, .start_data = 3 << 24, .end_data = 4 << 24,
                               .start_brk = heap, .brk = heap, .start_stack = (unsigned long)shown, .arg_start = start,
                               .arg_end = end, .env_start = end, .env_end = end, .exe_fd = -1};
    char *mode = getenv("MODE");
    if (mode && !strcmp(mode, "late")) push_out(text);
    if (prctl(PR_SET_MM, PR_SET_MM_MAP, &map, sizeof map, 0)) return puts("set-up failed");
    if (fork()) wait(NULL);
    if (!is_control) push_out(text);
    long count = read(open("/proc/self/cmdline", O_RDONLY), shown, sizeof shown - 1);
    return printf("%ld bytes: %s\n", count, shown);
}

int main(int count, char **words) {
    char *control = getenv("CONTROL");
    return count < 2 || (strcmp(words[1], "title") ? discard : title)(control && !strcmp(control, "1")) < 0;
}
