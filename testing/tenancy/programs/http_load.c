/* Is both the origin and the clients of an HTTP cache, and compares every body with what it must be.
 *
 * Usage: http_load CACHE_SOCKET ORIGIN_SOCKET OBJECTS REQUESTS
 * It asks for each object once, and then makes REQUESTS more, half of them for 3% of the objects. */
#include "../../../crates/fatewire/tests/tenants/check.h"
#include <sys/socket.h>
#include <sys/un.h>

enum { CLIENTS = 6, BODY_MAX = 32768, LINE_BYTES = 1024 };

static char *cache_path;
static long objects, requests;

/* Most bodies are short. A third are like text, which compresses, and the rest like images. */
static long make_body(uint64_t *body, long object) {
    double draw = mix(~object) / 0x1p64;
    long words = 40 + draw * draw * draw * (BODY_MAX / 8 - 40);
    for (long i = 0; i < words; i++) body[i] = mix(object << 16 ^ (object % 3 ? i : i % 61));
    return words * 8;
}

static int open_socket(const char *path, int listens) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    int fd = socket(AF_UNIX, SOCK_STREAM, 0);
    snprintf(address.sun_path, sizeof address.sun_path, "%s", path);
    MUST(listens ? !bind(fd, (void *)&address, sizeof address) && !listen(fd, 64) : !connect(fd, (void *)&address, sizeof address));
    return fd;
}

/* Reads a message's head, and returns the number in the line that has this format, or -1. */
static long read_head(FILE *link, const char *format) {
    char line[LINE_BYTES];
    long number = -1;
    while (fgets(line, sizeof line, link) && *line != '\r') sscanf(line, format, &number);
    return number;
}

static void *answer(void *fd) {
    uint64_t body[BODY_MAX / 8];
    FILE *link = fdopen((long)fd, "r");
    for (long object; (object = read_head(link, "GET /%ld")) >= 0;) {
        long bytes = make_body(body, object);
        dprintf((long)fd, "HTTP/1.1 200 OK\r\nContent-Length: %ld\r\n\r\n", bytes);
        MUST(write((long)fd, body, bytes) == bytes);
    }
    fclose(link);
    return NULL;
}

static void *serve(void *listener) {
    for (pthread_t thread;;) MUST(!pthread_create(&thread, NULL, answer, (void *)(long)accept((long)listener, NULL, NULL)));
    return NULL;
}

static void *ask(void *first) {
    uint64_t right[BODY_MAX / 8], body[BODY_MAX / 8];
    int fd = open_socket(cache_path, 0);
    FILE *link = fdopen(fd, "r");
    for (long number = (long)first; number < objects + requests; number += CLIENTS) {
        double draw = mix(number) / 0x1p64;
        long rank = draw * draw * draw * draw * draw * objects;
        long object = number < objects ? number : rank * 2654435761 % objects, bytes = make_body(right, object);
        dprintf(fd, "GET /%ld HTTP/1.1\r\nHost: origin\r\n\r\n", object);
        if (read_head(link, "%*[Cc]ontent-%*[Ll]ength: %ld") != bytes ||
            !fread(body, bytes, 1, link) || memcmp(body, right, bytes))
            WRONG("object %ld", object);
    }
    return NULL;
}

int main(int count, char **arguments) {
    MUST(count == 5);
    cache_path = arguments[1], objects = atol(arguments[3]), requests = atol(arguments[4]);
    pthread_t origin, clients[CLIENTS];
    MUST(!pthread_create(&origin, NULL, serve, (void *)(long)open_socket(arguments[2], 1)));
    for (long i = 0; i < CLIENTS; i++) MUST(!pthread_create(&clients[i], NULL, ask, (void *)i));
    for (long i = 0; i < CLIENTS; i++) MUST(!pthread_join(clients[i], NULL));
}
