/* Asks the kernel which of its pages hold data. Usage: pagemap SCENE. Each scene prints "right" natively. If PAGED is set,
 * most of the pages must have left when it asks. */
#include "../gate/scene.h"

#include <stdint.h>
#include <sys/ioctl.h>

enum { PAGES = 4096, BYTES = PAGES * PAGE, SCAN = 0xC0606610, WRITTEN = 2, PRESENT = 8, SWAPPED = 16, SOFT_DIRTY = 128 };

typedef long Asker(int file, char *memory);

static int open_map(void) {
    int file = open("/proc/self/pagemap", O_RDONLY);
    NEED(file >= 0);
    return file;
}

static off_t place(char *memory) { return (uintptr_t)memory / PAGE * 8; }

static long local(char *memory) {
    unsigned char is_local[PAGES];
    long count = 0;
    NEED(!mincore(memory, BYTES, is_local));
    for (int i = 0; i < PAGES; i++) count += is_local[i] & 1;
    return count;
}

static void push_out(char *memory) {
    for (double end = now() + 20; getenv("PAGED") && local(memory) > PAGES / 2; churn()) NEED(now() < end);
}

static long with_bits(uint64_t *entries, uint64_t any) {
    long count = 0;
    for (int i = 0; i < PAGES; i++) count += (entries[i] & any) != 0;
    return count;
}

static long read_at(int file, char *memory, uint64_t any) {
    uint64_t entries[PAGES];
    NEED(pread(file, entries, sizeof entries, place(memory)) == sizeof entries);
    return with_bits(entries, any);
}

/* Counts the pages that are found, and that are reported with the `shown` categories. */
static long scan(int file, char *memory, uint64_t all, uint64_t any, uint64_t shown) {
    uint64_t found[PAGES][3], first = (uintptr_t)memory;
    uint64_t query[] = {96, 0, first, first + BYTES, 0, (uintptr_t)found, PAGES, 0, 0, all, any, all | any | shown};
    long count = 0, regions = ioctl(file, SCAN, query);
    NEED(regions >= 0);
    while (regions--) count += (found[regions][2] & shown) == shown ? (found[regions][1] - found[regions][0]) / PAGE : 0;
    return count;
}

/* Each of these counts the pages that hold data. */
static long by_read(int file, char *memory) { return read_at(file, memory, 3UL << 62); }
static long by_scan(int file, char *memory) { return scan(file, memory, 0, PRESENT | SWAPPED, 0); }

static long by_seek(int file, char *memory) {
    uint64_t entries[PAGES];
    NEED(lseek(file, place(memory), SEEK_SET) == place(memory));
    for (int i = 0; i < PAGES; i += 512) NEED(read(file, entries + i, PAGE) == PAGE);
    return with_bits(entries, 3UL << 62);
}

static void expect(char *memory, long wanted, const char *when) {
    int file = open_map();
    long read = by_read(file, memory), scanned = by_scan(file, memory);
    if (read != wanted || scanned != wanted) WRONG("%s, %ld pages hold data, but a read shows %ld and a scan %ld\n", when, wanted, read, scanned);
    close(file);
}

static void in_child(void (*work)(char *), char *memory) {
    int status;
    if (!fork()) work(memory), _exit(0);
    NEED(wait(&status) > 0);
    if (status) exit(WIFEXITED(status) ? WEXITSTATUS(status) : 1);
}

static void inherited(char *memory) { expect(memory, PAGES, "in a child"); }

static void follows_pages(void) {
    char *memory = filled(BYTES), *room = map(BYTES, MAP_PRIVATE), *constant = filled(BYTES);
    NEED(!mprotect(constant, BYTES, PROT_READ));
    push_out(memory), expect(memory, PAGES, "after an eviction");
    push_out(constant), expect(constant, PAGES, "in read-only memory");
    in_child(inherited, memory);
    NEED(mremap(memory, BYTES, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, room) == room);
    expect(room, PAGES, "after a move"), expect(memory, 0, "where they were");
    NEED(!mprotect(room, BYTES, PROT_NONE)), expect(room, PAGES, "in memory that cannot be read");
    NEED(!mprotect(room, BYTES, PROT_READ | PROT_WRITE));
    for (long i = 0; i < BYTES; i += PAGE) NEED(room[i] == 7 && constant[i] == 7);
    push_out(room), expect(room, PAGES, "after a second eviction");
    NEED(!madvise(room, BYTES / 4, MADV_DONTNEED)), expect(room, PAGES - PAGES / 4, "after a discard");
}

static void written(void) {
    char *memory = filled(BYTES);
    push_out(memory);
    long selected = scan(open_map(), memory, WRITTEN, PRESENT | SWAPPED, 0);
    push_out(memory);
    long shown = scan(open_map(), memory, 0, PRESENT | SWAPPED, WRITTEN);
    if (selected != PAGES || shown != PAGES) WRONG("of %d written pages, one scan selects %ld and another shows %ld\n", PAGES, selected, shown);
}

/* A kernel that does not track this never sets the bit. */
static void soft_dirty(void) {
    char *memory = filled(BYTES);
    int file = open_map();
    long wanted = read_at(file, memory, 1UL << 55);
    NEED(write(open("/proc/self/clear_refs", O_WRONLY), "4", 1) == 1);
    memset(memory, 8, BYTES), push_out(memory);
    long read = read_at(file, memory, 1UL << 55);
    push_out(memory);
    long scanned = scan(file, memory, SOFT_DIRTY, 0, 0);
    if (read != wanted || scanned != wanted) WRONG("%ld pages are soft-dirty, but a read shows %ld and a scan %ld\n", wanted, read, scanned);
}

/* As the kernel's manual says, only the file knows which pages of shared memory hold data. */
static void shared(void) {
    char *memory = memset(map(BYTES, MAP_SHARED), 7, BYTES), path[99];
    push_out(memory);
    sprintf(path, "/proc/self/map_files/%lx-%lx", (long)memory, (long)memory + BYTES);
    int file = open(path, O_RDONLY);
    NEED(file >= 0);
    if (lseek(file, 0, SEEK_DATA) != 0 || lseek(file, 0, SEEK_HOLE) != BYTES) WRONG("shared memory has a hole at %ld\n", lseek(file, 0, SEEK_HOLE));
}

static volatile long rounds;

static void *thrash(void *memory) {
    for (unsigned seed = 1;; rounds++)
        for (int i = 0; i < PAGES; i++) ((volatile char *)memory)[rand_r(&seed) % PAGES * PAGE] = 1;
    return 0;
}

/* Asks again and again about pages that another thread keeps coming and going. */
static void beside_evictions(Asker *ask, char *memory) {
    int file = open_map();
    for (long asked = 0; asked < 2000 || rounds < 4; asked++, usleep(100)) {
        long count = ask(file, memory);
        if (count != PAGES) WRONG("answer %ld lacks %ld pages\n", asked, PAGES - count);
    }
    close(file);
}

static void *low_memory(void) { return memset(mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0), 7, BYTES); }

static void busy(Asker *ask, char *memory) {
    start_small(thrash, memory);
    while (!rounds) usleep(1000);
    beside_evictions(ask, memory);
    /* Once the map has been closed, pages leave again. */
    push_out(memory);
}

/* A parent asks about its child. */
static void relative(void) {
    int ends[2];
    char *memory, path[99];
    NEED(!pipe(ends));
    pid_t child = fork();
    if (!child) memory = filled(BYTES), NEED(write(ends[1], &memory, 8) == 8), thrash(memory);
    NEED(read(ends[0], &memory, 8) == 8);
    sprintf(path, "/proc/%d/pagemap", child);
    long count = PAGES;
    for (int asked = 0, file = open(path, O_RDONLY); asked < 2000 && count == PAGES; asked++, usleep(100)) count = by_read(file, memory);
    kill(child, SIGKILL);
    if (count != PAGES) WRONG("the child's map lacks %ld pages\n", PAGES - count);
}

/* Says where its pages are, and waits for the end of its input. */
static void pose(int is_busy) {
    char *memory = filled(BYTES);
    push_out(memory);
    if (is_busy) start_small(thrash, memory);
    dprintf(1, "%d %ld %d\n", getpid(), place(memory), PAGES);
    getchar();
}

int main(int count, char **words) {
    NEED(count == 2);
    SCENE("follows-pages", follows_pages());
    SCENE("written", written());
    SCENE("soft-dirty", soft_dirty());
    SCENE("shared", shared());
    SCENE("busy-read", busy(by_read, filled(BYTES)));
    SCENE("busy-scan", busy(by_scan, filled(BYTES)));
    SCENE("busy-seek", busy(by_seek, filled(BYTES)));
    SCENE("busy-low-scan", busy(by_scan, low_memory()));
    SCENE("busy-low-read", busy(by_read, low_memory()));
    SCENE("busy-low-seek", busy(by_seek, low_memory()));
    SCENE("relative", relative());
    SCENE("pose", pose(0));
    SCENE("busy-pose", pose(1));
    puts("right");
}
