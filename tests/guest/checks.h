/* What share.c and confirm.c have in common. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MUST(call) ({ long result = (long)(call); if (result == -1) { perror(#call); exit(2); } result; })
#define CHECK(claim) do { if (!(claim)) { printf("Line %d: not so: %s\n", __LINE__, #claim); exit(1); } } while (0)
#define IN_A_CHILD(...) do { if (!MUST(fork())) { __VA_ARGS__; exit(0); } } while (0)

enum { PAGE = 4096, WORDS = PAGE / sizeof(long), PAGES = 256 };

static inline double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

/* Without a file, it is memory that children share. */
static inline volatile long *map(int file) {
    int how = MAP_SHARED | (file < 0 ? MAP_ANONYMOUS : 0);
    return (long *)MUST(mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, how, file, 0));
}

static inline int open_on(int node, const char *name, int flags) {
    char path[200];
    snprintf(path, sizeof path, "farm/mnt/%d/%s", node, name);
    return MUST(open(path, flags, 0666));
}

static inline long read_word(int file, long index) {
    long word = 0;
    MUST(pread(file, &word, sizeof word, index * sizeof word));
    return word;
}

static inline void await_children(void) {
    for (int status; wait(&status) > 0;) CHECK(status == 0);
}
