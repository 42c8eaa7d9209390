"""Processes that can store to the edges of a punch only once they have seen its zeros."""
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
#ifdef BY_MREMAP
enum { START = 4096 };
#define REST() (map = mmap(0, START, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0))
#define REACH() (map = mremap(map, START, SIZE, MREMAP_MAYMOVE))
#define LEAVE() mremap(map, SIZE, START, 0)
#elif defined BY_PASSTHROUGH
enum { START = 0 };
#define REST() (map = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, open(OTHER_NAME, O_RDWR), 0))
#define REACH()
#define LEAVE() 0
#else
enum { START = 0 };
#define REST() (map = mmap(0, SIZE, at_rest, MAP_SHARED, file, 0))
#define REACH() mprotect(map, SIZE, PROT_READ | PROT_WRITE)
#define LEAVE() mprotect(map, SIZE, at_rest)
#endif
enum { COUNT = 4, SIZE = START + 3 * 4096 };
const int PLACES[COUNT] = {START + 9000, START + 9001, START + 3000, START + 3001};
int main(int count, char **words) {
    /* It uses the page cache only if it is opened before any handle that can be mapped. */
    int reader = open(words[1], O_RDONLY | O_CREAT, 0644); posix_fadvise(reader, 0, 0, POSIX_FADV_RANDOM);
    int file = open(words[1], O_RDWR), refused = 0, wiped = 0, silent = 0, alarms = 0, others[COUNT];
    char bytes[SIZE], found[SIZE], zeros[8192] = {0}; memset(bytes, 'a', SIZE);
    volatile struct { long turn, told, done[COUNT]; } *all = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    int at_rest = getenv("CONTROL") ? PROT_READ | PROT_WRITE : PROT_READ;
    char *map; REST();
    if (map == MAP_FAILED) return 2;
    for (int me = 0; me < COUNT; me++) if (!(others[me] = fork())) {
        char byte; close(file);
        for (;; usleep(50)) if (all->done[me] != all->turn) {
            while (pread(reader, &byte, 1, PLACES[me]) != 1 || byte) usleep(50);
            REACH();
            map[PLACES[me]] = 's';
            if (msync(map, SIZE, MS_SYNC)) all->told = all->turn;
            LEAVE(), all->done[me] = all->turn;
        }
    }
    for (time_t end = time(0) + 8; time(0) < end;) {
        if (pwrite(file, bytes, SIZE, 0) != SIZE) return 2;
        all->turn++;
        int is_refused = fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, START + 2048, 8192) != 0;
        if (is_refused && pwrite(file, zeros, 8192, START + 2048) != 8192) return 2;
        for (int other = 0; other < COUNT; other++) while (all->done[other] != all->turn) usleep(50);
        int is_told = fsync(file) != 0 || all->told == all->turn;
        if (pread(file, found, SIZE, 0) != SIZE) return 2;
        for (int other = 0; other < COUNT; other++) if (!is_refused && found[PLACES[other]] != 's') wiped++, silent += !is_told;
        alarms += is_told, refused += is_refused;
    }
    for (int other = 0; other < COUNT; other++) kill(others[other], SIGKILL);
    printf("%ld punches, %d refused, %d stores wiped, %d of them in silence, %d syncs failed\n", all->turn, refused, wiped, silent, alarms);
    return silent ? 1 : refused == all->turn ? 3 : 0;
}
'''
def wipes_a_store_in_silence(*flags: str) -> int:
    subprocess.run(["cc", "-O1", *flags, "-xc", "-", "-o", f"{DIR}/program"], input=SOURCE, text=True, check=True)
    bystanders = [subprocess.Popen(["sleep", "100"]) for _ in range(200)]   # as on any machine, so that a search takes its usual time
    code = subprocess.run([f"{DIR}/program", f"{M[0]}/table"], timeout=100).returncode
    assert code in (0, 1)
    return code
del M[1:]
