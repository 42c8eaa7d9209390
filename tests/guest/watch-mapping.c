/* Stores to one mapped page on two nodes in turn. Neither inotify nor a scanner may hear of more than that. */
#include "checks.h"
#include <sys/fanotify.h>
#include <sys/inotify.h>

enum { ROUNDS = 10 };

int main(void) {
    int first = open_on(0, "frame", O_RDWR | O_CREAT), second = open_on(1, "frame", O_RDWR);
    MUST(ftruncate(first, PAGES * PAGE));
    volatile long *here = map(first), *there = map(second);
    int watcher = MUST(inotify_init1(IN_NONBLOCK));
    MUST(inotify_add_watch(watcher, "farm/mnt/0/frame", IN_OPEN | IN_ACCESS | IN_CLOSE));
    for (int round = 0; round < ROUNDS; round++) here[0]++, there[0]++;
    here[0]++;
    MUST(syncfs(first));
    char events[4096];
    CHECK(read(watcher, events, sizeof events) == -1 && errno == EAGAIN);

    /* This scanner never answers. */
    int scanner = MUST(fanotify_init(FAN_CLASS_CONTENT | FAN_NONBLOCK, O_RDONLY));
    MUST(fanotify_mark(scanner, FAN_MARK_ADD, FAN_OPEN_PERM | FAN_ACCESS_PERM, first, NULL));
    for (int round = 0; round < ROUNDS; round++) there[0]++, here[0]++;
    MUST(fsync(first));
    MUST(fsync(second));
    CHECK(read(scanner, events, sizeof events) == -1 && errno == EAGAIN);
    CHECK(there[0] == 4 * ROUNDS + 1);

    /* The watch does work. */
    MUST(close(scanner));
    open_on(0, "frame", O_RDONLY);
    CHECK(read(watcher, events, sizeof events) > 0);
}
