# needs: kind=busy cores=4 seconds=12
"""A punch covers the second half of one page, all of the next, and half of a third. Six processes, two for each page, come at random moments of it,
wait for its zeros, and store to the punched part. The kernel then zeroes a store to an edge again, and `fsync` succeeds.
Right: every such store is kept, and no `fsync` fails."""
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
enum { COUNT = 6 };
const int PLACES[COUNT] = {3000, 3001, 5000, 5001, 9000, 9001};
int main(int count, char **words) {
    int file = open(words[1], O_RDWR | O_CREAT, 0644), refused = 0, wiped = 0, silent = 0, alarms = 0, others[COUNT];
    char bytes[3 * 4096]; memset(bytes, 'a', sizeof bytes);
    volatile struct { long turn, done[COUNT]; } *all = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    volatile char *map = mmap(0, sizeof bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int me = 0; me < COUNT; me++) if (!(others[me] = fork())) for (;; usleep(50)) if (all->done[me] != all->turn) {
        usleep(rand() % 4000 + 30 * me); /* Each draws the same numbers, so they come together. */
        while (map[PLACES[me]]) usleep(50);
        map[PLACES[me]] = 's', all->done[me] = all->turn;
    }
    for (time_t end = time(0) + 8; time(0) < end;) {
        if (pwrite(file, bytes, sizeof bytes, 0) < 0) return 2;
        all->turn++;
        if (fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2048, 8192) && ++refused)
            for (int other = 0; other < COUNT; other++) __sync_bool_compare_and_swap(map + PLACES[other], 'a', 0);
        for (int other = 0; other < COUNT; other++) while (all->done[other] != all->turn) usleep(50);
        int is_told = fsync(file) != 0;
        for (int other = 0; other < COUNT; other++) if (map[PLACES[other]] != 's') wiped++, silent += !is_told;
        alarms += is_told;
    }
    for (int other = 0; other < COUNT; other++) kill(others[other], SIGKILL);
    printf("%ld punches, %d refused, %d stores wiped, %d of them in silence, %d syncs failed\n", all->turn, refused, wiped, silent, alarms);
    return wiped || alarms ? 1 : refused == all->turn ? 3 : 0;
}
'''
def main():
    subprocess.run(["cc", "-O1", "-xc", "-", "-o", f"{DIR}/program"], input=SOURCE, text=True, check=True)
    code = subprocess.run([f"{DIR}/program", f"{M[0]}/table"], timeout=100).returncode
    assert code in (0, 1)
    return code
run(main)
