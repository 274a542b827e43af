// A flat FUSE file system in memory that behaves like a disk with a volatile cache.
// Blocks that are mostly zeros are stored compactly, so that it can hold very large sparse stores.
// With FAULTFS_CACHED set, the kernel caches its blocks as it would those of a real disk.
// Commands arrive as the extended attribute user.command of its root:
//   cut PERCENT SEED   a power cut: each write since its file's last fsync survives with that chance, some of them torn
//   reads N            after N more reads of "pages", every read of it fails with EIO (-1: none does)
//   writes N           the same for writes;   syncs N: the same for fsync, which then drops what was unsynced
//   bad BLOCK          that block of "pages" cannot be read until it is written (-1: none)
//   wall BLOCK         no block of "pages" from there on can be written (-1: none)
//   delay MICROS       an fsync takes up to that long;   slow MICROS: it takes that much longer
#define FUSE_USE_VERSION 35
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define B 4096
#define BLOCKS (1L << 23)
typedef struct { uint16_t words; char data[]; } Block;  // words == 512: raw; else (index, value) pairs
typedef struct { long block; Block *before, *after; } Undo;
typedef struct { char name[64]; Block **map; off_t size, synced_size; Undo *undo; long undos, room, base; } File;
static File files[160];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long reads = -1, writes = -1, syncs = -1, bad = -1, wall = -1, delay, slow;

static Block *pack(const char *bytes) {
    uint64_t w[512]; int n = 0;
    memcpy(w, bytes, B);
    for (int i = 0; i < 512; i++) n += w[i] != 0;
    if (!n) return 0;
    Block *b = malloc(2 + (n > 300 ? B : 10 * n));
    b->words = n > 300 ? 512 : n;
    if (n > 300) return memcpy(b->data, bytes, B), b;
    char *p = b->data;
    for (uint16_t i = 0; i < 512; i++) if (w[i]) memcpy(p, &i, 2), memcpy(p + 2, w + i, 8), p += 10;
    return b;
}
static void unpack(const Block *b, char *bytes) {
    if (b && b->words == 512) { memcpy(bytes, b->data, B); return; }
    memset(bytes, 0, B);
    for (int k = 0; b && k < b->words; k++) { uint16_t i; memcpy(&i, b->data + 10 * k, 2); memcpy(bytes + 8 * i, b->data + 10 * k + 2, 8); }
}
static void put(File *f, long block, Block *b) {
    if (f->undos == f->room) f->undo = realloc(f->undo, (f->room = 2 * f->room + 64) * sizeof(Undo));
    f->undo[f->undos++] = (Undo){block, f->map[block], b};
    f->map[block] = b;
}
static void cut(File *f, int percent) {
    for (long i = f->undos; i--;) f->map[f->undo[i].block] = f->undo[i].before;
    off_t size = f->synced_size;
    for (long i = 0; i < f->undos; i++) {
        Undo *u = f->undo + i;
        if (rand() % 100 < percent) {
            if (percent < 100 && rand() % 20 == 0) {
                char old[B], new[B];
                unpack(f->map[u->block], old), unpack(u->after, new);
                for (int s = 0; s < B; s += 512) if (rand() & 1) memcpy(old + s, new + s, 512);
                free(u->after), u->after = pack(old);
            }
            free(f->map[u->block]), f->map[u->block] = u->after;
            if ((u->block + 1) * B > size && (u->block + 1) * B <= f->size) size = (u->block + 1) * B;
        } else free(u->after);
    }
    f->base += f->undos, f->undos = 0;
    f->size = f->synced_size = percent && rand() & 1 ? f->size : size;
}
static File *find(const char *path) {
    for (int i = 0; i < 160; i++) if (files[i].name[0] && !strcmp(files[i].name, path + 1)) return files + i;
    return 0;
}
static int fails(File *f, long *count) { return !strcmp(f->name, "pages") && *count >= 0 && (*count == 0 || (--*count, 0)); }
static int getattr_(const char *path, struct stat *st, struct fuse_file_info *fi __attribute__((unused))) {
    File *f = find(path);
    memset(st, 0, sizeof *st);
    if (!path[1]) return st->st_mode = S_IFDIR | 0700, st->st_nlink = 2, 0;
    if (!f) return -ENOENT;
    return st->st_mode = S_IFREG | 0600, st->st_nlink = 1, st->st_size = f->size, 0;
}
static int readdir_(const char *path __attribute__((unused)), void *buf, fuse_fill_dir_t fill, off_t o __attribute__((unused)), struct fuse_file_info *fi __attribute__((unused)), enum fuse_readdir_flags x __attribute__((unused))) {
    for (int i = 0; i < 160; i++) if (files[i].name[0]) fill(buf, files[i].name, 0, 0, 0);
    return 0;
}
static int create_(const char *path, mode_t mode __attribute__((unused)), struct fuse_file_info *fi __attribute__((unused))) {
    pthread_mutex_lock(&lock);
    File *f = files;
    while (f->name[0]) f++;
    *f = (File){.map = mmap(0, BLOCKS * 8, 3, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)};
    snprintf(f->name, 64, "%s", path + 1);
    pthread_mutex_unlock(&lock);
    return 0;
}
static int unlink_(const char *path) {
    File *f = find(path);
    if (!f) return -ENOENT;
    pthread_mutex_lock(&lock);
    cut(f, 100);
    for (long i = 0; i < f->size / B + 1; i++) free(f->map[i]);
    munmap(f->map, BLOCKS * 8), free(f->undo), f->name[0] = 0;
    pthread_mutex_unlock(&lock);
    return 0;
}
static int read_(const char *path, char *buf, size_t n, off_t at, struct fuse_file_info *fi __attribute__((unused))) {
    File *f = find(path); char bytes[B];
    pthread_mutex_lock(&lock);
    int result = n = at >= f->size ? 0 : at + (off_t)n > f->size ? (size_t)(f->size - at) : n;
    if (fails(f, &reads) || (n && !strcmp(f->name, "pages") && bad >= at / B && bad <= (at + (off_t)n - 1) / B)) result = -EIO;
    else for (size_t done = 0, k; done < n; done += k) {
        off_t o = at + done; k = B - o % B; if (k > n - done) k = n - done;
        unpack(f->map[o / B], bytes), memcpy(buf + done, bytes + o % B, k);
    }
    pthread_mutex_unlock(&lock);
    return result;
}
static int write_(const char *path, const char *buf, size_t n, off_t at, struct fuse_file_info *fi __attribute__((unused))) {
    File *f = find(path); char bytes[B]; int result = n;
    if (at + n > BLOCKS * B) return -ENOSPC;
    pthread_mutex_lock(&lock);
    if (fails(f, &writes) || (wall >= 0 && !strcmp(f->name, "pages") && at + (off_t)n > wall * B)) result = -EIO;
    else {
        for (size_t done = 0, k; done < n; done += k) {
            off_t o = at + done; k = B - o % B; if (k > n - done) k = n - done;
            if (k < B) unpack(f->map[o / B], bytes), memcpy(bytes + o % B, buf + done, k);
            put(f, o / B, pack(k < B ? bytes : buf + done));
            if (o / B == bad && !strcmp(f->name, "pages")) bad = -1;
        }
        if (at + (off_t)n > f->size) f->size = at + n;
    }
    pthread_mutex_unlock(&lock);
    return result;
}
static int fallocate_(const char *path, int mode, off_t at, off_t n, struct fuse_file_info *fi __attribute__((unused))) {
    File *f = find(path);
    pthread_mutex_lock(&lock);
    if (mode & FALLOC_FL_PUNCH_HOLE) for (long b = at / B; b < (at + n) / B; b++) put(f, b, 0);
    pthread_mutex_unlock(&lock);
    return 0;
}
static int fsync_(const char *path, int data __attribute__((unused)), struct fuse_file_info *fi __attribute__((unused))) {
    File *f = find(path); int result = 0;
    pthread_mutex_lock(&lock);
    long upto = f->base + f->undos; off_t size = f->size;  // only what was written before the call becomes durable
    pthread_mutex_unlock(&lock);
    if (delay || slow) usleep(slow + rand() % (delay + 1));
    pthread_mutex_lock(&lock);
    if (fails(f, &syncs)) cut(f, 50), result = -EIO;
    else if (upto > f->base) {
        long n = upto - f->base;
        for (long i = 0; i < n; i++) free(f->undo[i].before);
        memmove(f->undo, f->undo + n, (f->undos -= n) * sizeof(Undo));
        f->base = upto;
        if (size > f->synced_size) f->synced_size = size;
    }
    pthread_mutex_unlock(&lock);
    return result;
}
static int setxattr_(const char *path __attribute__((unused)), const char *name __attribute__((unused)), const char *value, size_t n, int flags __attribute__((unused))) {
    char line[99] = {0}, word[99]; long a = 0, b = 0;
    memcpy(line, value, n < 98 ? n : 98), sscanf(line, "%s %ld %ld", word, &a, &b);
    pthread_mutex_lock(&lock);
    if (!strcmp(word, "cut")) { srand(b); for (int i = 0; i < 160; i++) if (files[i].name[0]) cut(files + i, a); }
    if (!strcmp(word, "reads")) reads = a;
    if (!strcmp(word, "writes")) writes = a;
    if (!strcmp(word, "syncs")) syncs = a;
    if (!strcmp(word, "bad")) bad = a;
    if (!strcmp(word, "delay")) delay = a;
    if (!strcmp(word, "wall")) wall = a;
    if (!strcmp(word, "slow")) slow = a;
    pthread_mutex_unlock(&lock);
    return 0;
}
static int fsyncdir_(const char *path __attribute__((unused)), int data __attribute__((unused)), struct fuse_file_info *fi __attribute__((unused))) { return 0; }
static void *init_(struct fuse_conn_info *c __attribute__((unused)), struct fuse_config *config) {
    config->direct_io = !(config->kernel_cache = !!getenv("FAULTFS_CACHED")), config->hard_remove = 1;
    config->attr_timeout = config->entry_timeout = 0;
    return 0;
}
int main(int argc, char **argv) {
    static struct fuse_operations ops = {.init = init_, .getattr = getattr_, .readdir = readdir_, .create = create_, .unlink = unlink_,
        .read = read_, .write = write_, .fallocate = fallocate_, .fsync = fsync_, .fsyncdir = fsyncdir_, .setxattr = setxattr_};
    return fuse_main(argc, argv, &ops, 0);
}
