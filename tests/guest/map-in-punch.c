/* A process sees a punch's zeros on an edge, and only then maps the file and stores there. It is ahead of
   the puncher, and so of the wipe. Each store must be kept, or the sync must fail. */
#include "checks.h"
#include <sched.h>

enum { ROUNDS = 20, PLACE = 3000 };

static void store_after_zeros(int reader, int file) {
    MUST(sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){.sched_priority = 1}));
    for (char byte; MUST(pread(reader, &byte, 1, PLACE)), byte;) usleep(200);
    ((volatile char *)map(file))[PLACE] = 's';
}

int main(void) {
    /* It uses the page cache only if it is opened before any handle that can be mapped. */
    int reader = open_on(0, "table", O_RDONLY | O_CREAT), file = open_on(0, "table", O_RDWR);
    int punched = 0, failed = 0, lost = 0;
    char bytes[PAGE], found;
    memset(bytes, 'a', PAGE);
    for (int round = 0; round < ROUNDS; round++) {
        CHECK(pwrite(file, bytes, PAGE, 0) == PAGE);
        IN_A_CHILD(store_after_zeros(reader, file));
        usleep(5000);
        while (fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, PAGE / 2, PAGE)) CHECK(errno == EBUSY);
        await_children();
        int is_told = fsync(file) == -1;
        CHECK(!is_told || errno == EIO);
        CHECK(pread(file, &found, 1, PLACE) == 1);
        punched++, failed += is_told, lost += found != 's' && !is_told;
    }
    printf("%d punches, %d syncs failed, %d stores lost in silence\n", punched, failed, lost);
    CHECK(lost == 0);

    /* A punch that meets no other use of the file gives no error. */
    CHECK(pwrite(file, bytes, PAGE, 0) == PAGE);
    MUST(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, PAGE / 2, PAGE));
    MUST(fsync(file));
    CHECK(pread(file, &found, 1, PLACE) == 1 && found == 0);
}
