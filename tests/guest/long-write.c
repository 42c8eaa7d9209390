/* Overwrites a file with one call that takes several seconds, while a child reads pages of it at random. */
#include "checks.h"

enum { BYTES = 256 << 20 };

int main(void) {
    int file = open_on(0, "cache", O_RDWR | O_CREAT);
    char *data = (char *)MUST(mmap(NULL, BYTES, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    MUST(ftruncate(file, BYTES));
    int reader = MUST(fork());
    if (!reader) {
        int same = open_on(0, "cache", O_RDONLY);
        for (;;) read_word(same, rand() % (BYTES / sizeof(long)));
    }
    double began = now();
    long written = MUST(pwrite(file, data, BYTES, 0));
    printf("%ld of %d bytes were written, in %.1f s\n", written, BYTES, now() - began);
    kill(reader, SIGKILL);
    if (written < BYTES) puts("BUG SHOWN");
    return written < BYTES;
}
