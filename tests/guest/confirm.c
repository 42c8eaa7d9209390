/* Usage: confirm CASE DAEMON [PROCESS...]. Stores to a mapping and writes a file on node 0, syncs in some way, kills
   the processes at once, and reads on node 1. In the cases `frozen`, `dead` and `lost`, no sync may succeed. */
#include "checks.h"
#include <sys/mount.h>

#define IS(text) !strcmp(name, text)
enum { CALLERS = 8 };

static int tops[CALLERS];

/* Overlapping calls, each through a handle of its own. */
static void expect_every_syncfs_to_fail(void) {
    double began = now();
    for (int caller = 0; caller < CALLERS; caller++) IN_A_CHILD(CHECK(syncfs(tops[caller]) == -1));
    await_children();
    printf("every syncfs has failed, after %.1f s\n", now() - began);
    CHECK(now() - began < 30);
}

int main(int count, char **words) {
    CHECK(count >= 3);
    const char *name = words[1];
    volatile long *has_ended = map(-1);
    for (int caller = 0; caller < CALLERS && !IS("umount"); caller++) tops[caller] = open_on(0, ".", O_RDONLY);
    if (IS("lost")) return expect_every_syncfs_to_fail(), 0;

    int file = open_on(0, name, O_RDWR | O_CREAT | O_TRUNC);
    MUST(ftruncate(file, PAGES * PAGE)), MUST(syncfs(file));
    for (int caller = 0; caller < 3 && IS("crowd"); caller++) IN_A_CHILD(while (!*has_ended) syncfs(tops[caller]));
    volatile long *stores = map(file);
    MUST(pwrite(file, &(long){PAGES + 1}, sizeof(long), PAGES * PAGE));
    /* A dirty page would fail a dead mount's syncs by itself. */
    for (long page = 0; page < PAGES && !IS("dead"); page++) stores[page * WORDS] = page + 1;

    if (IS("syncfs") || IS("crowd")) MUST(syncfs(file));
    if (IS("sync")) sync();
    if (IS("msync")) MUST(msync((void *)stores, PAGES * PAGE, MS_SYNC));
    if (IS("fsync")) MUST(fsync(file));
    if (IS("umount")) munmap((void *)stores, PAGES * PAGE), close(file), usleep(100000), MUST(umount("farm/mnt/0"));
    if (IS("frozen")) MUST(kill(atoi(words[2]), SIGSTOP)), expect_every_syncfs_to_fail();
    for (int index = 2; index < count; index++) kill(atoi(words[index]), SIGSTOP);
    for (int index = 2; index < count; index++) kill(atoi(words[index]), SIGKILL);
    *has_ended = 1;
    await_children();
    if (IS("dead")) expect_every_syncfs_to_fail();
    if (IS("dead") || IS("frozen")) return 0;

    file = open_on(1, name, O_RDONLY);
    for (long page = 0; page <= PAGES; page++) CHECK(read_word(file, page * WORDS) == page + 1);
    return 0;
}
