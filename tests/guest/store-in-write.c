/* Usage: store-in-write. A write of two pages through O_RDWR waits for each page of its source, a mapping of a file that a stopped node holds.
   In the first wait a mapping reads the first page of its target. In the second it sees that page's new bytes, and then adds to a word of it until the write is over. */
#include "checks.h"
#include <sched.h>

enum { WRITTEN = 1, FIRST = 8 };

static pid_t daemon_of(int node) {
    char path[40];
    pid_t daemon;
    snprintf(path, sizeof path, "farm/run/node-%d.pid", node);
    CHECK(fscanf(fopen(path, "r"), "%d", &daemon) == 1);
    return daemon;
}

/* Maps a page whose lock `node` holds. */
static void map_from(int node, const char *name, long *place) {
    long page[WORDS];
    for (int word = 0; word < WORDS; word++) page[word] = WRITTEN;
    int theirs = open_on(node, name, O_WRONLY | O_CREAT);
    MUST(ftruncate(theirs, PAGE)), MUST(fsync(theirs));
    MUST(mmap(place, PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, open_on(0, name, O_RDONLY), 0));
    MUST(write(theirs, page, PAGE));
}

static void try(const char *name, long word) {
    char part[40];
    int file = open_on(0, name, O_RDWR | O_CREAT);
    MUST(ftruncate(file, PAGES * PAGE)), MUST(fsync(file));
    volatile long *target = map(file);
    long *source = (long *)map(-1);
    volatile long *written = map(-1);
    for (int node = 1; node <= 2; node++)
        snprintf(part, sizeof part, "%s-%d", name, node), map_from(node, part, source + (node - 1) * WORDS);
    MUST(kill(daemon_of(1), SIGSTOP)), MUST(kill(daemon_of(2), SIGSTOP));

    fflush(stdout);
    IN_A_CHILD(*written = pwrite(file, source + FIRST, 2 * PAGE - FIRST * sizeof(long), FIRST * sizeof(long)));
    usleep(200000);
    CHECK(target[FIRST] == 0);
    MUST(kill(daemon_of(1), SIGCONT)), usleep(200000);
    CHECK(target[FIRST] == WRITTEN);
    long expected = target[word];
    /* On one processor, this gets additions in between the daemon's reading of the request and its recall of the page. */
    MUST(sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){50}));
    MUST(kill(daemon_of(2), SIGCONT));
    for (; !*written; usleep(20)) __sync_fetch_and_add(target + word, 1), expected++;
    MUST(sched_setscheduler(0, SCHED_OTHER, &(struct sched_param){0}));
    await_children();

    CHECK(fsync(file) == 0 || *written == -1);
    int other = open_on(1, name, O_RDONLY);
    printf("%s: the write gave %ld, and the word has %ld of %ld\n", name, *written, read_word(other, word), expected);
    CHECK(read_word(other, word) == expected);
    CHECK(*written == -1 ? word >= FIRST : read_word(other, FIRST + 1) == WRITTEN && read_word(other, 2 * WORDS - 1) == WRITTEN);
}

int main(void) {
    try("other-bytes", 0);
    try("same-bytes", FIRST);
}
