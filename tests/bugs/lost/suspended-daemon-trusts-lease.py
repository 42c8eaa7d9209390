# needs: kind=waits cores=2 seconds=15
"""A node's machine is suspended to RAM, during which CLOCK_MONOTONIC stands still, and is fenced. Its daemon wakes, takes its lease for good, and answers
from its caches. Here its processes are paused, and a library turns that clock back. Right: the call waits for the node to rejoin, or fails."""
from tools import *
SOURCE = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    static volatile long *slept;
    if (!slept) slept = mmap(0, sizeof *slept, PROT_READ, MAP_SHARED, open("/dev/shm/slept", O_RDONLY | O_CLOEXEC), 0);
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_MONOTONIC) now->tv_sec -= *slept;
    return result;
}"""
def main():
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "/dev/shm/clock.so"], input=SOURCE, text=True, check=True)
    save("/dev/shm/slept", bytes(8)); stop("node-0")
    os.environ["LD_PRELOAD"] = "/dev/shm/clock.so"; machine = start_traced("node-0"); del os.environ["LD_PRELOAD"]
    save(M[1] + "/scene", b"old"); scene = os.open(M[0] + "/scene", os.O_PATH); assert os.fstat(scene).st_size == 3
    firewall = lambda verb: subprocess.run(["iptables", verb, "INPUT", "-d", open(f"{DIR}/run/node-0.ip").read().strip(), "-j", "DROP"], check=True)
    daemon, began = pid("node-0"), time.monotonic(); signal_all(machine, signal.SIGSTOP), firewall("-A")   # a sleeping machine hears nothing
    save(M[1] + "/scene", b"longer")
    asker = fork(lambda: attempt(lambda: os.fstat(scene).st_size) == 3); time.sleep(0.1 + (began - time.monotonic()) % 1)
    save("/dev/shm/slept", struct.pack("l", int(time.monotonic() - began)))
    os.kill(daemon, signal.SIGCONT), time.sleep(0.2), signal_all(machine, signal.SIGCONT), firewall("-D")
    code = wait(asker); assert code in (0, 1)
    print("after another node's fsynced write, fstat gives the old size:", bool(code))
    return code
run(main)
