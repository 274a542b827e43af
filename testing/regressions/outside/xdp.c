// Grows, and then registers fresh memory with an AF_XDP socket, as libxdp's programs do. It binds the socket to nothing.
// With any argument it locks that memory first.
#include <linux/if_xdp.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>

static char *map(size_t bytes) { return mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

int main(int count, char **words __attribute__((unused))) {
    memset(map(64 << 20), 1, 64 << 20);
    struct xdp_umem_reg frames = {.addr = (size_t)map(1 << 20), .len = 1 << 20, .chunk_size = 4096};
    if (count > 1 && mlock((void *)frames.addr, frames.len)) return perror("mlock"), 1;
    if (setsockopt(socket(AF_XDP, SOCK_RAW, 0), SOL_XDP, XDP_UMEM_REG, &frames, sizeof frames)) return perror("XDP_UMEM_REG"), 1;
    puts("registered");
}
