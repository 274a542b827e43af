/* A FUSE server with one file, /file, in memory. */
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse3/fuse.h>
#include <string.h>
static char data[1 << 16];
static int attributes(const char *path, struct stat *it, struct fuse_file_info *file __attribute__((unused))) {
    *it = strcmp(path, "/") ? (struct stat){.st_mode = S_IFREG | 0666, .st_nlink = 1, .st_size = sizeof data} : (struct stat){.st_mode = S_IFDIR | 0777, .st_nlink = 2};
    return 0;
}
static int get(const char *path __attribute__((unused)), char *to, size_t size, off_t at, struct fuse_file_info *file __attribute__((unused))) { return memcpy(to, data + at, size), size; }
static int put(const char *path __attribute__((unused)), const char *from, size_t size, off_t at, struct fuse_file_info *file __attribute__((unused))) { return memcpy(data + at, from, size), size; }
int main(int count, char **given) { return fuse_main(count, given, (&(struct fuse_operations){.getattr = attributes, .read = get, .write = put}), 0); }
