/* Usage: share CASE SECONDS. Nodes 0 and 1 use one file at once, and every answer is checked. */
#include "checks.h"
#include <sys/stat.h>
#include <sys/uio.h>

static const char *name;
static double end;
static volatile long *done;

/* Both nodes add to the same words, while the kernel is told to begin writing them back. */
static void additions(void) {
    for (int node = 0; node < 2; node++) IN_A_CHILD(
        int file = open_on(node, name, O_RDWR);
        volatile long *words = map(file);
        /* A close holds newer writebacks back in the kernel. */
        IN_A_CHILD(while (now() < end) close(dup(file)), usleep(500));
        while (now() < end)
            for (int page = 0; page < 32; page += 2) {
                __sync_fetch_and_add(words + page * WORDS, 1), done[node]++;
                sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE);
            }
        MUST(fsync(file)), await_children());
    await_children();
    long sum = 0;
    for (int page = 0, file = open_on(1, name, O_RDONLY); page < 32; page += 2) sum += read_word(file, page * WORDS);
    printf("%ld and %ld were added, and %ld are there\n", done[0], done[1], sum);
    CHECK(done[0] && done[1] && sum == done[0] + done[1]);
}

/* On each node, programs store to a word, write a word of the same page, write a page and a word, and write
   across a page's end. After each change, all must see what the others had finished before. */
static void mixture(void) {
    static const struct { long first, count; } parts[8] = {
        {0, 1}, {1, 1}, {2, 1}, {3, 1}, {2 * WORDS, WORDS + 1}, {4 * WORDS, WORDS + 1}, {WORDS - 1, 2}, {6 * WORDS - 1, 2}};
    for (int own = 0; own < 8; own++) IN_A_CHILD(
        int file = open_on(own % 2, name, O_RDWR);
        volatile long *words = map(file);
        for (long value = 1; now() < end || value < 3; value++) {
            long data[WORDS + 1], length = parts[own].count * sizeof(long);
            for (int word = 0; word <= WORDS; word++) data[word] = value;
            if (own < 2) words[parts[own].first] = value;
            else CHECK(MUST(pwrite(file, data, length, parts[own].first * sizeof(long))) == length);
            done[own] = value;
            for (int other = 0; other < 8; other++) {
                long least = done[other], index = parts[other].first + (value & 2 ? parts[other].count - 1 : 0);
                CHECK((value & 1 ? words[index] : read_word(file, index)) >= least);
            }
            usleep(1000);
        }
        MUST(fsync(file)));
    await_children();
    long changes = 0;
    for (int own = 0, file = open_on(1, name, O_RDONLY); own < 8; changes += done[own++])
        CHECK(read_word(file, parts[own].first) == done[own]);
    printf("%ld changes\n", changes);
}

/* Handles that bypass the cache, beside a mapping on the same node. And a write from the file's own mapping. */
static void bypass(void) {
    int file = open_on(0, name, O_RDWR), reader = open_on(0, name, O_RDWR | O_APPEND), writer = open_on(0, name, O_WRONLY);
    volatile long *words = map(file);
    IN_A_CHILD(while (now() < end) (void)words[2], usleep(200));
    for (long value = 1; now() < end || value < 3; value++) {
        words[0] = value;
        CHECK(read_word(reader, 0) == value);
        MUST(pwrite(writer, &value, sizeof value, sizeof value));
        CHECK(words[1] == value);
        MUST(pwrite(file, (void *)words, sizeof value, PAGE));
        CHECK(words[WORDS] == value);
    }
    await_children();
}

/* Both nodes append with O_APPEND, and two more programs with RWF_APPEND, which may be refused but not torn. */
static void appends(void) {
    enum { RECORD = 125 };
    long record[RECORD];
    MUST(ftruncate(open_on(0, name, O_WRONLY), 0));
    for (int own = 0; own < 4; own++) IN_A_CHILD(
        int file = open_on(own % 2, name, O_RDWR | (own < 2 ? O_APPEND : 0));
        while (now() < end) {
            for (int word = 0; word < RECORD; word++) record[word] = done[own] * 4 + own;
            long written = pwritev2(file, &(struct iovec){record, sizeof record}, 1, 0, RWF_APPEND);
            if (own >= 2 && written < 0 && errno == EAGAIN) continue;
            CHECK(MUST(written) == sizeof record);
            done[own]++;
        });
    await_children();
    long found[4] = {0};
    for (int file = open_on(1, name, O_RDONLY); MUST(read(file, record, sizeof record));)
        CHECK(!memcmp(record, record + 1, sizeof record - sizeof *record) && record[0] / 4 == found[record[0] % 4]++);
    printf("%ld, %ld, %ld and %ld records\n", found[0], found[1], found[2], found[3]);
    CHECK(found[0] && found[1] && !memcmp(found, (void *)done, sizeof found));
}

/* A user's write costs a file its set-id bits. */
static void privileges(void) {
    struct stat status;
    int file = open_on(0, name, O_RDWR);
    MUST(fchmod(file, 06777));
    IN_A_CHILD(MUST(setuid(1000)), MUST(write(file, "x", 1)));
    await_children();
    MUST(fstat(open_on(1, name, O_RDONLY), &status));
    CHECK((status.st_mode & 07777) == 0777);
}

int main(int count, char **words) {
    static const struct { const char *name; void (*run)(void); } cases[] = {
        {"additions", additions}, {"mixture", mixture}, {"bypass", bypass}, {"appends", appends}, {"privileges", privileges}};
    CHECK(count == 3);
    name = words[1], done = map(-1);
    int file = open_on(0, name, O_WRONLY | O_CREAT | O_TRUNC);
    MUST(ftruncate(file, PAGES * PAGE)), MUST(close(file));
    end = now() + atof(words[2]);
    for (size_t index = 0; index < sizeof cases / sizeof *cases; index++)
        if (!strcmp(name, cases[index].name)) return cases[index].run(), 0;
    return 2;
}
