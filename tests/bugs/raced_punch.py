"""A process comes to a page at a random moment of a punch, waits for its zeros, and stores to it."""
from rig import *
SOURCE = r'''
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
int has_dropped_more(void) {
    static long last; long before = last; char text[512] = "";
    int counts = open("/proc/thread-self/io", O_RDONLY);
    if (read(counts, text, sizeof text - 1) <= 0 || close(counts)) exit(2);
    return (last = atol(strchr(strstr(text, "cancelled_write_bytes"), ' '))) > before;
}
int main(int count, char **words) {
    int file = open(words[1], O_RDWR | O_CREAT, 0644), refused = 0, wiped = 0, wrong = 0, early = 0, other;
    char bytes[8192]; memset(bytes, 'a', sizeof bytes);
    volatile long *turns = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    volatile char *map = mmap(0, sizeof bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (!(other = fork())) for (;;) if (turns[1] != turns[0]) {
        usleep(rand() % 4000);
        while (map[4096]);
        map[4096] = 's', turns[1] = turns[0];
    }
    for (time_t end = time(0) + 8; time(0) < end;) {
        if (pwrite(file, bytes, sizeof bytes, 0) < 0) return 2;
        turns[0]++;
        if (fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, sizeof bytes)) refused++, map[4096] = 0;
        while (turns[1] != turns[0]);
        int is_wiped = map[4096] != 's', is_told = fsync(file) != 0;
        wiped += is_wiped, wrong += is_wiped != is_told, early += is_told && has_dropped_more() && !is_wiped;
    }
    kill(other, SIGKILL);
    printf("%ld punches, %d refused, %d stores wiped, %d wrong answers from fsync, %d of them for a page dropped before its store\n", turns[0], refused, wiped, wrong, early);
    return refused == turns[0] ? 3 : 0;
}
'''
def race():
    """Returns how many of the answers from `fsync` were wrong, and how many of those reported a dirty page that the kernel did drop."""
    subprocess.run(["cc", "-O1", "-xc", "-", "-o", f"{DIR}/program"], input=SOURCE, text=True, check=True)
    said = subprocess.check_output([f"{DIR}/program", f"{M[0]}/table"], text=True); print(said)
    return [int(part.split()[0]) for part in said.split(",")[3:]]
