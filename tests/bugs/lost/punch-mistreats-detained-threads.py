# needs: kind=busy cores=4 seconds=30
"""Eight processes each come to a page at a random moment of a punch, wait for its zeros, and store to it. A debugger has the first, so the node cannot detain it.
The others are sent signals all the while, and one more is killed again and again.
Right: only the first one's store is ever wiped, and then `fsync` fails. Every signal arrives, and every process can be waited for."""
from rig import *
SOURCE = r'''
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
enum { COUNT = 8 };
volatile struct { long turn, is_over, done[COUNT], sent[COUNT], got[COUNT]; } *all;
int me;
void note(int signal) { all->got[me]++; }
int main(int count, char **words) {
    int file = open(words[1], O_RDWR | O_CREAT, 0644), refused = 0, wiped = 0, wrong = 0, others[COUNT], pest;
    char bytes[(COUNT + 1) * 4096]; memset(bytes, 'a', sizeof bytes);
    all = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    volatile char *map = mmap(0, sizeof bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    madvise((void *)map, sizeof bytes, MADV_RANDOM); /* The node does not hear of a thread whose page another has read around. */
    signal(SIGRTMIN, note), alarm(100);
    for (me = 0; me < COUNT; me++) if (!(others[me] = fork())) {
        if (!me && ptrace(PTRACE_TRACEME, 0, 0, 0)) return 2;
        for (;; usleep(50)) if (all->done[me] != all->turn) {
            usleep(1500 + rand() % 6000);
            while (map[me * 4096]) usleep(50);
            map[me * 4096] = 's', all->done[me] = all->turn;
        }
    }
    if (!(pest = fork())) {
        while (!all->is_over) {
            int delay = rand() % 6000, victim = fork();
            if (!victim) for (long turn = all->turn;; usleep(50)) if (turn != all->turn) usleep(delay), map[COUNT * 4096], pause();
            for (int other = 1; other < COUNT; other++) usleep(rand() % 8000), all->sent[other] += !sigqueue(others[other], SIGRTMIN, (union sigval){0});
            kill(victim, SIGKILL), waitpid(victim, 0, 0);
        }
        return 0;
    }
    for (time_t end = time(0) + 8; time(0) < end;) {
        if (pwrite(file, bytes, sizeof bytes, 0) < 0) return 2;
        all->turn++;
        if (fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, sizeof bytes) && ++refused)
            for (int other = 0; other < COUNT; other++) map[other * 4096] = 0;
        for (int other = 0; other < COUNT; other++) while (all->done[other] != all->turn) usleep(50);
        int is_told = fsync(file) != 0;
        for (int other = 0; other < COUNT; other++) if (map[other * 4096] != 's') wiped++, wrong += other || !is_told;
    }
    all->is_over = 1, waitpid(pest, 0, 0);
    for (int other = 0; other < COUNT; other++) {
        while (all->got[other] != all->sent[other]) usleep(1000);
        kill(others[other], SIGKILL), waitpid(others[other], 0, 0);
    }
    printf("%ld punches, %d refused, %d stores wiped, %d of them wrongly\n", all->turn, refused, wiped, wrong);
    return wrong ? 1 : refused == all->turn ? 3 : 0;
}
'''
def main():
    subprocess.run(["cc", "-O1", "-xc", "-", "-o", f"{DIR}/program"], input=SOURCE, text=True, check=True)
    code = subprocess.run([f"{DIR}/program", f"{M[0]}/table"]).returncode
    assert code in (0, 1, -signal.SIGALRM), code
    return code
run(main)
