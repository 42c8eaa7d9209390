# needs: kind=waits cores=2 seconds=60
"""A node is a virtual machine that is paused with all its clocks, and the fence agent fails. Its directories' locks moved without proof. When it went on, its daemon took its lease for good,
and called a new file missing. Here its processes are stopped, and a library turns their clocks back. Right: the lookup waits or fails, or else the file is not made until there is proof."""
from power import *
SOURCE = r"""
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int turned_back(clockid_t clock, struct timespec *now) {
    static volatile long *paused;
    if (!paused) paused = mmap(0, sizeof *paused, PROT_READ, MAP_SHARED, open("/dev/shm/paused", O_RDONLY | O_CLOEXEC), 0);
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) now->tv_sec -= *paused;
    return result;
}
// The daemon reads its clock without the C library, so the vDSO's function is made to jump here (x86-64).
__attribute__((constructor)) static void divert(void) {
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    void *target = turned_back, *original = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    int memory = open("/proc/self/mem", O_WRONLY);
    memcpy(jump + 2, &target, 8);
    if (pwrite(memory, jump, sizeof jump, (off_t)original) != sizeof jump) _exit(99);
    close(memory);
}"""
def main():
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "/dev/shm/clock.so"], input=SOURCE, text=True, check=True)
    save("/dev/shm/paused", bytes(8)), use_agent("false")
    os.environ["LD_PRELOAD"] = "/dev/shm/clock.so"; machine = boot(); del os.environ["LD_PRELOAD"]
    os.mkdir(M[1] + "/frames"), save(M[1] + "/frames/first", b"frame")
    def begin():
        os.chdir(M[0] + "/frames"); return lambda: os.stat("second").st_size
    looker = Program(begin); assert looker.first == "ENOENT"

    # A paused machine hears nothing.
    subprocess.run(["iptables", "-A", "INPUT", "-d", open(f"{DIR}/run/node-0.ip").read().strip(), "-j", "DROP"], check=True)
    began = time.monotonic(); signal_all(machine, signal.SIGSTOP)
    made = attempt(save, M[1] + "/frames/second", b"frame") and attempt(save, M[1] + "/frames/second", b"frame")
    if made == "EIO": return False
    assert made is None
    time.sleep(0.1 + (began - time.monotonic()) % 1), save("/dev/shm/paused", struct.pack("l", int(time.monotonic() - began)))
    signal_all(machine, signal.SIGCONT)
    print("after another node has made and synced the file, stat gives:", seen := looker.sees())
    return seen == "ENOENT"
run(main, "--size", "1G")
