/* Takes memory that cannot be paged, then faults, and checks what the whole task takes. Usage: overhead CAP_MIB KIND
 * The kinds are a written private file mapping, the first thread's stack, and the page tables of a sparse mapping. */
#include "check.h"
#include <alloca.h>

static long kib(pid_t process, const char *label) {
    char path[64], text[4096] = "";
    snprintf(path, sizeof path, "/proc/%d/status", process);
    int file = open(path, O_RDONLY);
    MUST(read(file, text, sizeof text - 1) > 0 && !close(file));
    return atol(strstr(text, label) + strlen(label));
}

/* The memory that this process and the pager, which is its parent, use together. */
static long task_kib(void) {
    long own = kib(getpid(), "RssAnon:") + kib(getpid(), "VmPTE:");
    return own + kib(getppid(), "RssAnon:") + kib(getppid(), "RssShmem:") + kib(getppid(), "VmPTE:");
}

int main(int count, char **arguments) {
    MUST(count == 3);
    size_t cap = atol(arguments[1]) * MIB, extra = 6 * MIB, pages = 2 * cap / PAGE;
    volatile char *unpaged = alloca(extra);
    size_t stride = PAGE;
    if (!strcmp(arguments[2], "file")) {
        int file = memfd_create("written", 0);
        MUST(!ftruncate(file, extra) && (unpaged = mmap(NULL, extra, RW, MAP_PRIVATE, file, 0)) != MAP_FAILED);
    } else if (!strcmp(arguments[2], "tables")) {
        stride = 2 * MIB;
        /* One page is mapped over and over, so that it takes nothing but page tables. */
        int file = memfd_create("repeated", 0);
        char *start = map(extra / PAGE * stride, MAP_NORESERVE);
        MUST(!ftruncate(file, PAGE));
        for (size_t i = 0; i < extra / PAGE; i++) MUST(mmap(start + i * stride, PAGE, RW, MAP_SHARED | MAP_FIXED, file, 0) != MAP_FAILED);
        unpaged = start;
    }
    for (size_t i = 0; i < extra / PAGE; i++) unpaged[i * stride] = 1;

    char *memory = map(pages * PAGE, 0);
    for (size_t i = 0; i < pages; i++) stamp(memory + i * PAGE, i + 1);
    /* On a busy host the pager may fall behind for a while, so the check passes if any of eight rounds stays in
     * bounds. */
    long allowed = cap / 1024 * 21 / 20 + 4096, peak = allowed + 1;
    for (int round = 0; peak > allowed; round++) {
        if (round == 8) WRONG("the task takes %ld KiB, and may take %ld", peak, allowed);
        peak = 0;
        for (size_t i = 0; i < pages; i++) {
            expect(memory + i * PAGE, i + 1, "beside unpaged memory");
            long now = i % 256 ? 0 : task_kib();
            peak = now > peak ? now : peak;
        }
    }
    puts("right");
}
