/* Usage: outlive CASE COMMAND. Jobs on node 0 outlive COMMAND, which loses changes there, and then call `syncfs`. */
#include "checks.h"
#include <sys/mount.h>
#include <sys/stat.h>

enum { JOBS = 8 };

static int sync_through_a_new_handle(void) {
    int top = MUST(open(".", O_RDONLY)), result = syncfs(top);
    return close(top), result;
}

/* Each is told, whoever has been told before it and whatever else it has synced. */
static void be_told(int is_alone) {
    MUST(syncfs(MUST(open("/tmp/farm/mnt/1", O_RDONLY)))), sync();
    CHECK(sync_through_a_new_handle() == -1);
    CHECK(!is_alone || sync_through_a_new_handle() == 0);
}

int main(int count, char **words) {
    CHECK(count == 3);
    volatile long *turn = map(-1);
    if (!strcmp(words[1], "detached")) {
        CHECK(system(words[2]) == 0);
        MUST(chdir("farm/mnt/0")), MUST(umount2(".", MNT_DETACH));
        for (int job = 1; job <= 2 * JOBS; job++) IN_A_CHILD(
            while (!turn[0]) usleep(10000);
            if (sync_through_a_new_handle() == 0) turn[1] = 1);
        CHECK(sync_through_a_new_handle() == -1);
        turn[0] = 1, await_children();
        sleep(2), MUST(mkdir("alive", 0777));
        return turn[1] && puts("BUG SHOWN");
    }
    if (!strcmp(words[1], "frozen")) {
        int tops[2 * JOBS];
        MUST(chdir("farm/mnt/0")), MUST(umount2(".", MNT_DETACH));
        for (int job = 0; job < 2 * JOBS; job++) tops[job] = MUST(open(".", O_RDONLY | O_CLOEXEC));
        CHECK(system(words[2]) == 0);
        double began = now();
        for (int job = 0; job < 2 * JOBS; job++) IN_A_CHILD(if (syncfs(tops[job]) == 0) turn[1] = 1);
        await_children();
        CHECK(turn[1] || now() - began < 30);
        return turn[1] && puts("BUG SHOWN");
    }
    /* Three take turns, and the others then overlap. */
    for (int job = 1; job <= JOBS; job++) IN_A_CHILD(
        while (*turn < (job < 4 ? job : 4)) usleep(10000);
        MUST(chdir("farm/mnt/0"));
        be_told(job < 4));
    CHECK(system(words[2]) == 0);
    MUST(chdir("farm/mnt/0"));
    for (int status; ++*turn < 4;) CHECK(wait(&status) > 0 && status == 0);
    await_children();
    /* A program that began afterwards is owed nothing. */
    IN_A_CHILD(CHECK(sync_through_a_new_handle() == 0));
    await_children();
}
