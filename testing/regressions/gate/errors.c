// usage: errors SCENE trigger|control
#include "scene.h"
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>

// A file system in which every name is a file. Every second sync fails with EIO, so an error is told once, as a disk's is.
// If it `is_full`, the kernel caches its writes, and each fails with ENOSPC when it is written back.
// If it `is_slow`, an open takes 50 ms, and gives EINTR if the kernel reports a signal meanwhile.
// Each flush, as at a `close`, gives `flush_error`.
static void serve(int is_full, int is_slow, int flush_error) {
    static char request[1 << 18];
    char options[99];
    int device = open("/dev/fuse", O_RDWR), flushes = 0;
    sprintf(options, "fd=%d,rootmode=40000,user_id=0,group_id=0", device);
    NEED(!mount("failing", "disk", "fuse", 0, options));
    while (read(device, request, sizeof request) > 0) {
        struct fuse_in_header *in = (void *)request;
        struct fuse_attr attr = {.ino = in->nodeid, .mode = in->nodeid == 1 ? 040755 : 0100644, .nlink = 1};
        struct {
            struct fuse_out_header head;
            union {
                struct fuse_entry_out entry;
                struct fuse_init_out init;
                struct fuse_attr_out attr;
                struct fuse_open_out open;
                struct fuse_write_out write;
            };
        } out = {.head = {sizeof out.head, 0, in->unique}};
#define REPLY(field, ...) out.field = (typeof(out.field)){__VA_ARGS__}, out.head.len += sizeof out.field; break
        switch (in->opcode) {
        case FUSE_INIT: REPLY(init, .major = 7, .minor = 31, .max_write = 65536, .flags = is_full ? FUSE_WRITEBACK_CACHE : 0);
        case FUSE_LOOKUP: REPLY(entry, .nodeid = 2, .attr = {.ino = 2, .mode = 0100644, .nlink = 1});
        case FUSE_GETATTR: case FUSE_SETATTR: REPLY(attr, .attr = attr);
        case FUSE_OPEN:
            flushes = 0;
            if (is_slow && poll(&(struct pollfd){device, POLLIN, 0}, 1, 50)) {
                NEED(read(device, request, sizeof request) > 0 && in->opcode == FUSE_INTERRUPT);
                out.head.error = -EINTR;
                break;
            }
            REPLY(open, 0);
        case FUSE_WRITE:
            if ((out.head.error = is_full ? -ENOSPC : 0)) break;
            REPLY(write, .size = ((struct fuse_write_in *)(in + 1))->size);
        case FUSE_FSYNC: out.head.error = ++flushes % 2 ? -EIO : 0; break;
        case FUSE_FLUSH: out.head.error = -flush_error; break;
        case FUSE_FORGET: case FUSE_BATCH_FORGET: case FUSE_INTERRUPT: continue;
        default: out.head.error = -ENOSYS;
        }
        if (write(device, &out, out.head.len) < 0) continue;
    }
}

static void *grow(void *delay) { return usleep((long)delay), filled(9 * MIB); }

// Small processes write and flush while another of their threads grows.
static void flush_while_growing(void) {
    for (long round = 0; round < 100; round++) {
        int status;
        if (!fork()) {
            int file = open("disk/file", O_WRONLY | O_DSYNC);
            start_small(grow, (void *)(round * 20));
            for (int i = 0; i < 300; i++) {
                int result = i % 6 < 2 ? fsync(file) : i % 6 < 4 ? write(file, "x", 1) : pwrite(file, "x", 1, i);
                if ((result < 0) == i % 2) WRONG("call %d gave %d in round %ld\n", i, result, round);
            }
            _exit(0);
        }
        if (wait(&status) < 0 || status) _exit(1);
    }
}

// A synchronous write, at an offset of 64 TiB (the trigger) or 63.
static void write_far(void) {
    int file = open("disk/file", O_WRONLY | O_DSYNC);
    NEED(file >= 0);
    if (pwrite(file, "x", 1, (63L + trigger) << 40) == 1) WRONG("the write succeeded, though its flush had failed with EIO\n");
    NEED(errno == EIO);
}

// It allocates memory between its write and its close (the trigger), or before both.
static void grow_before_close(void) {
    if (!trigger) filled(16 * MIB);
    int file = open("disk/file", O_WRONLY);
    NEED(file >= 0 && write(file, filled(PAGE), PAGE) == PAGE);
    if (trigger) filled(16 * MIB);
    if (!close(file)) WRONG("write and close both succeeded, though the data was never stored\n");
    NEED(errno == ENOSPC);
}

// It opens a file with (the trigger) O_DIRECT. It has no signal handler, and nobody sends it a signal.
static void open_directly(void) {
    if (open("disk/file", O_RDONLY | (trigger ? O_DIRECT : 0)) < 0) WRONG("open failed: %m\n");
}

int main(int count, char **words) {
    NEED(count == 3);
    trigger = !strcmp(words[2], "trigger");
    SCENE("serve", serve(0, 0, 0));
    SCENE("serve-unflushable", serve(0, 0, ENOSPC));
    SCENE("serve-full", serve(1, 0, 0));
    SCENE("serve-slowly", serve(0, 1, 0));
    SCENE("open-directly", open_directly());
    SCENE("grow-before-close", grow_before_close());
    SCENE("write-far", write_far());
    SCENE("flush-while-growing", flush_while_growing());
    puts("right");
}
