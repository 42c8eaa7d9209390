# needs: kind=busy cores=4 seconds=30
"""A process reads another file into its mapping of a page, at a random moment of a punch. The kernel makes that store, so detaining the process does not stop it.
Right: the store is kept if it began after the punch had returned, and `msync` succeeds either way.
The same goes for a zeroing that extends the file, but there the store must also be kept if it began after `fstat` had shown the new size.
Then a third process also maps the page anew, waits for its zeros, and stores to it. Right: that store is kept, or `msync` fails."""
from rig import *
SOURCE = r'''
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
enum { PAGE = 4096 };
volatile struct { long turn, punched, read, was_late, stored; } *all;
int file, extends;
int is_whole(void) { struct stat status; return !fstat(file, &status) && status.st_size == PAGE; }
char *map_page(void) { return mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0); }
void await_turn(long last) { while (all->turn == last) usleep(20); }
void read_into_mapping(void) {
    int source = memfd_create("source", 0);
    char *map = map_page();
    if (write(source, "r", 1) != 1) exit(2);
    for (;; all->read = all->turn) {
        await_turn(all->read), usleep(rand() % 4000);
        all->was_late = all->punched == all->turn || extends && is_whole();
        if (pread(source, map, 1, 0) != 1) kill(getppid(), SIGTERM);
    }
}
void come_and_store(void) {
    for (volatile char *map = 0;; all->stored = all->turn) {
        await_turn(all->stored);
        if (map) munmap((void *)map, PAGE);
        usleep(rand() % 30000), map = map_page();
        while (map[1]);
        map[1] = 's';
    }
}
int main(int count, char **words) {
    extends = !strcmp(words[2], "zeroing");
    int has_newcomer = !strcmp(words[2], "newcomer"), refused = 0, wiped = 0, wrong = 0, reader, newcomer = 0;
    char bytes[PAGE]; memset(bytes, 'a', PAGE);
    file = open(words[1], O_RDWR | O_CREAT, 0644);
    all = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (!(reader = fork())) read_into_mapping();
    if (has_newcomer && !(newcomer = fork())) come_and_store();
    char *map = map_page();
    if (pwrite(file, bytes, PAGE, 0) != PAGE || *(volatile char *)map != 'a') return 2;
    for (time_t end = time(0) + 4; time(0) < end || refused == all->turn;) {
        if (pwrite(file, bytes, PAGE, 0) != PAGE || extends && ftruncate(file, 100)) return 2;
        all->turn++;
        int is_refused = fallocate(file, extends ? FALLOC_FL_ZERO_RANGE : FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, PAGE) != 0;
        all->punched = all->turn;
        if (is_refused) refused++, map[1] = 0;
        while (all->read != all->turn || has_newcomer && all->stored != all->turn) usleep(20);
        int is_told = msync(map, PAGE, MS_SYNC) != 0, is_wiped = map[0] != 'r';
        wiped += is_wiped, wrong += is_wiped && (is_refused || all->was_late);
        wrong += has_newcomer ? map[1] != 's' && !is_told : is_told;
    }
    kill(reader, SIGKILL);
    if (has_newcomer) kill(newcomer, SIGKILL);
    printf("%s: %ld calls, %d refused, %d came after the read, %d wrong answers\n", words[2], all->turn, refused, wiped, wrong);
    return wrong > 0;
}
'''
def main() -> bool:
    subprocess.run(["cc", "-O1", "-xc", "-", "-o", f"{DIR}/program"], input=SOURCE, text=True, check=True)
    codes = [subprocess.run([f"{DIR}/program", f"{M[0]}/{case}", case], timeout=60).returncode for case in ("punch", "zeroing", "newcomer")]
    assert set(codes) <= {0, 1}, codes
    return any(codes)
del M[1:]
run(main)
