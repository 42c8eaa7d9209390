/* Preloaded into a daemon, this adds the seconds in the file $AUDIT_CLOCK to its wall clock.
 *
 * libfaketime does the same, but shares a semaphore with its process's parent. A daemon whose
 * parent had exited failed to start, and each one that was killed left files in /dev/shm. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*true_clock)(clockid_t, struct timespec *);
static const volatile int64_t *offset;

/* Also called from clock_gettime, which another library's constructor may reach first. */
__attribute__((constructor)) static void start(void) {
    if (true_clock) return;
    const char *path = getenv("AUDIT_CLOCK");
    int file = path ? open(path, O_RDONLY) : -1;
    offset = mmap(NULL, sizeof *offset, PROT_READ, MAP_SHARED, file, 0);
    if (offset == MAP_FAILED) abort();
    close(file);
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    start();
    int result = true_clock(clock, now);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        now->tv_sec += *offset;
    }
    return result;
}
