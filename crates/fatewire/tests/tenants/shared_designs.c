/* Times two ways to page shared memory, each against a store on this host. Usage: shared_designs holes|fuse */
#include "check.h"
#include <linux/fuse.h>
#include <linux/userfaultfd.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/uio.h>

enum { PAGES = 16384, BYTES = PAGES * PAGE };
static char *store, *memory;
static int device, file, tube[2];
static volatile long *written;

static void *serve_fuse(void *unused) {
    static char buffer[MIB + PAGE];
    while (read(device, buffer, sizeof buffer) > 0) {
        struct fuse_in_header *in = (void *)buffer;
        struct fuse_read_in *io = (void *)(in + 1);
        struct fuse_attr attr = {.ino = in->nodeid, .size = BYTES, .mode = 0100600, .nlink = 1};
        struct fuse_init_out init = {.major = 7, .minor = 31, .max_write = MIB, .max_pages = 256, .flags = FUSE_MAX_PAGES | FUSE_BIG_WRITES};
        struct fuse_attr_out about = {.attr_valid = 1000, .attr = attr};
        struct fuse_open_out opened = {.open_flags = FOPEN_KEEP_CACHE};
        struct fuse_write_out wrote = {.size = io->size};
        struct fuse_out_header out = {.unique = in->unique};
        struct iovec parts[] = {{&out, sizeof out}, {NULL, 0}};
        switch (in->opcode) {
        case FUSE_INIT: parts[1] = (struct iovec){&init, sizeof init}; break;
        case FUSE_GETATTR: case FUSE_SETATTR: parts[1] = (struct iovec){&about, sizeof about}; break;
        case FUSE_OPEN: parts[1] = (struct iovec){&opened, sizeof opened}; break;
        case FUSE_READ: parts[1] = (struct iovec){store + io->offset, io->size}; break;
        case FUSE_WRITE:
            memcpy(store + io->offset, (struct fuse_write_in *)io + 1, io->size), *written += io->size;
            parts[1] = (struct iovec){&wrote, sizeof wrote};
            break;
        default: out.error = -ENOSYS;
        }
        out.len = sizeof out + parts[1].iov_len;
        MUST(writev(device, parts, 2) > 0);
    }
    return unused;
}

static void *serve_holes(void *unused) {
    for (struct uffd_msg message; read(device, &message, sizeof message) > 0;) {
        size_t at = message.arg.pagefault.address & -PAGE;
        ioctl(device, UFFDIO_COPY, &(struct uffdio_copy){at, (size_t)store + (at - (size_t)memory), PAGE, 0, 0});
    }
    return unused;
}

static void evict(int is_fuse, off_t at) {
    struct { struct fuse_out_header header; struct fuse_notify_inval_inode_out range; } notice = {{sizeof notice, FUSE_NOTIFY_INVAL_INODE, 0}, {1, at, PAGE}};
    off_t from = at;
    if (is_fuse) MUST(write(device, &notice, sizeof notice) > 0);
    else MUST(splice(file, &from, tube[1], NULL, PAGE, 0) == PAGE && !fallocate(file, 3, at, PAGE) && read(tube[0], store + at, PAGE) == PAGE);
}

int main(int count, char **arguments) {
    MUST(count == 2 && !pipe(tube));
    int is_fuse = !strcmp(arguments[1], "fuse");
    char path[] = "/tmp/designs-XXXXXX", options[99];
    pthread_t thread;
    store = memset(map(BYTES, 0), 1, BYTES);
    written = mmap(NULL, PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (is_fuse) {
        snprintf(options, sizeof options, "fd=%d,rootmode=100600,user_id=0,group_id=0", device = open("/dev/fuse", O_RDWR));
        MUST(mkstemp(path) >= 0 && !mount("designs", path, "fuse", 0, options));
        /* A server in this process would wait for the lock that `munmap` holds. */
        if (!fork()) serve_fuse(NULL), _exit(0);
        MUST((file = open(path, O_RDWR)) >= 0 && !umount2(path, MNT_DETACH) && !unlink(path));
    } else {
        MUST(!ftruncate(file = memfd_create("designs", 0), BYTES));
    }
    MUST(lseek(file, 0, SEEK_END) == BYTES && (memory = mmap(NULL, BYTES, RW, MAP_SHARED, file, 0)) != MAP_FAILED);
    if (!is_fuse) {
        MUST(!ioctl(device = syscall(SYS_userfaultfd, 0), UFFDIO_API, &(struct uffdio_api){.api = UFFD_API}));
        MUST(!ioctl(device, UFFDIO_REGISTER, &(struct uffdio_register){{(size_t)memory, BYTES}, 1, 0}) && !pthread_create(&thread, NULL, serve_holes, NULL));
    }
    for (size_t i = 0; i < PAGES; i++) stamp(memory + i * PAGE, i + 1);
    double began = micros();
    for (size_t i = 0; i < PAGES; i += 4) evict(is_fuse, i * PAGE);
    double evicted = micros();
    for (size_t i = 0; i < PAGES; i += 4) expect(memory + i * PAGE, i + 1, "after a miss");
    double missed = micros();
    for (size_t i = 0; i < PAGES; i++) stamp(memory + i * PAGE, i + 2);
    double dirtied = micros();
    long before = *written;
    pid_t child = fork();
    if (!child) _exit(0);
    reap(child);
    printf("%s: evicting a page %.1f us, a miss %.1f us, a child's exit %.1f ms and %ld MiB written\n", arguments[1], (evicted - began) * 4 / PAGES,
           (missed - evicted) * 4 / PAGES, (micros() - dirtied) / 1e3, (*written - before) / MIB);
    MUST(!munmap(memory, BYTES) && !close(file));
}
