/* Usage: pin DAEMON, with node 0's process. A page of a mapping is pinned, copied, dropped and only then stored to,
   all while that daemon stands still. The pin is that of process_vm_writev, which leaves no trace.
   With no argument nothing is pinned, and the page only goes before the daemon can catch it.
   With `traced` it does that under a debugger, so that the daemon cannot detain it. */
#include "checks.h"
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>

enum { VALUE = 7, FLOOD = 160 << 20 };
static volatile long *target;
static void *source;

static void *store_late(void *unused) {
    struct iovec from = {source, sizeof(long)}, to = {(void *)target, sizeof(long)};
    CHECK(MUST(process_vm_writev(getpid(), &from, 1, &to, 1, 0)) == sizeof(long));
    return NULL;
}

/* Reads more of a writable mapping than the daemon keeps pages of. */
static void flood(void) {
    int file = open_on(0, "flood", O_RDWR | O_CREAT);
    MUST(ftruncate(file, FLOOD));
    volatile char *bytes = (char *)MUST(mmap(NULL, FLOOD, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    double began = now();
    for (long place = 0; place < FLOOD; place += PAGE) CHECK(!bytes[place]);
    printf("the flood took %.2f s\n", now() - began);
}

/* On one processor, the daemon's thread then comes too late for the page. */
static void go_first(void) { MUST(sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){50})); }

static void store_unpinned(void) {
    int file = open_on(0, "unpinned", O_RDWR | O_CREAT);
    MUST(ftruncate(file, PAGES * PAGE)), MUST(fsync(file)), go_first();
    map(file)[0] = VALUE;
    MUST(sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE)), map(file);
    int synced = fsync(file);
    CHECK(read_word(open_on(1, "unpinned", O_RDONLY), 0) == VALUE);
    if (synced) puts("BUG SHOWN"), exit(1);
}

static void try(const char *name, pid_t daemon, void (*meanwhile)(void)) {
    static long page[WORDS] __attribute__((aligned(PAGE))) = {VALUE};
    int file = open_on(0, name, O_RDWR | O_CREAT), faults = MUST(syscall(SYS_userfaultfd, 0));
    MUST(ftruncate(file, PAGES * PAGE)), MUST(fsync(file));
    target = map(file) + 3 * WORDS;
    source = (void *)MUST(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    MUST(ioctl(faults, UFFDIO_API, &(struct uffdio_api){UFFD_API}));
    MUST(ioctl(faults, UFFDIO_REGISTER, &(struct uffdio_register){{(long)source, PAGE}, UFFDIO_REGISTER_MODE_MISSING}));
    pthread_t thread;
    CHECK(!pthread_create(&thread, NULL, store_late, NULL));
    MUST(read(faults, &(struct uffd_msg){0}, sizeof(struct uffd_msg)));
    if (meanwhile) meanwhile();

    int is_first = sched_getscheduler(0) == SCHED_FIFO;
    /* A read ahead that was unanswered would keep its pages locked, and the mmap would wait for the daemon. */
    if (!is_first) usleep(100000), MUST(kill(daemon, SIGSTOP)), usleep(10000);
    MUST(sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE)), map(file);
    MUST(ioctl(faults, UFFDIO_COPY, &(struct uffdio_copy){(long)source, (long)page, PAGE}));
    CHECK(!pthread_join(thread, NULL));
    MUST(kill(daemon, SIGCONT));

    int synced = fsync(file), error = errno;
    long found = read_word(open_on(1, name, O_RDONLY), 3 * WORDS);
    printf("%s: fsync gave %d, and the file has %ld\n", name, synced, found);
    CHECK(synced == 0 ? found == VALUE : is_first && error == EIO);
}

int main(int count, char **words) {
    if (count == 1) return store_unpinned(), 0;
    if (!strcmp(words[1], "traced")) return MUST(ptrace(PTRACE_TRACEME, 0, 0, 0)), store_unpinned(), 0;
    IN_A_CHILD(go_first(), try("before-the-catch", atoi(words[1]), NULL));
    await_children();
    IN_A_CHILD(try("at-once", atoi(words[1]), NULL));
    await_children();
    IN_A_CHILD(try("after-a-flood", atoi(words[1]), flood));
    await_children();
}
