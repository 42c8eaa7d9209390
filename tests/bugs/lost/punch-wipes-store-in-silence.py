# needs: kind=busy cores=4 seconds=30
"""A process comes to a page at a random moment of a punch, waits for its zeros, and stores to it.
Right: the store is kept, or the punch is refused, or the next `fsync` fails. No other `fsync` fails."""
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
int main(int count, char **words) {
    int file = open(words[1], O_RDWR | O_CREAT, 0644), refused = 0, wiped = 0, wrong = 0, other;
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
        int is_wiped = map[4096] != 's';
        wiped += is_wiped, wrong += is_wiped != (fsync(file) != 0);
    }
    kill(other, SIGKILL);
    printf("%ld punches, %d refused, %d stores wiped, %d wrong answers from fsync\n", turns[0], refused, wiped, wrong);
    return wrong ? 1 : refused == turns[0] ? 3 : 0;
}
'''
def main():
    subprocess.run(["cc", "-O1", "-xc", "-", "-o", f"{DIR}/program"], input=SOURCE, text=True, check=True)
    code = subprocess.run([f"{DIR}/program", f"{M[0]}/table"]).returncode
    assert code in (0, 1)
    return code
run(main)
