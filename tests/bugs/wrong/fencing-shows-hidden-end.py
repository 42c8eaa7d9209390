# needs: kind=busy cores=4 seconds=20
"""Programs ask for the end of a log as their node fails, and stand still in the kernel until the end has been hidden. They get no processor, or the daemon
freezes just as it is to answer. They are told that the log has 2^62 bytes. Right: each gets the true size, or an error."""
from tools import *
CORE, GETATTR, HIDDEN_END = max(os.sched_getaffinity(0)), 3, 1 << 62


def open_log(node, number=0):
    return os.open(f"{M[node]}/log-{node}-{number}", os.O_CREAT | os.O_RDWR)


def count_misled(fault, seekers):
    ends = [wait(seeker) for seeker in seekers]; assert set(ends) <= {0, 1}, ends
    print(f"{fault}: {sum(ends)} of {len(ends)} programs were given a false size")
    return sum(ends)


def starve_at(fault, node, cause):
    is_over, logs = mmap.mmap(-1, 1), [open_log(node, number) for number in range(16)]
    def seek(log):
        os.sched_setaffinity(0, [CORE])
        while not is_over[0]:
            if attempt(os.pwrite, log, b"line\n", 0) != 5: return 0   # so that the kernel must ask for the size
            if (size := attempt(os.lseek, log, 0, os.SEEK_END)) != 5: return 0 if isinstance(size, str) else 1
    def hog():
        os.sched_setaffinity(0, [CORE]), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1)); end = time.time() + 0.9
        while time.time() < end: pass
    seekers = [fork(lambda: seek(log)) for log in logs]; until(lambda: all(os.fstat(log).st_size for log in logs))
    starver = fork(hog); time.sleep(0.05), cause(), wait(starver); is_over[0] = 1
    return count_misled(fault, seekers)


def freeze_before_the_reply(node):
    log, daemon = open_log(node), pid(f"node-{node}"); os.write(log, b"line\n"), os.fsync(log), os.pwrite(log, b"line\n", 0)
    assert libc.ptrace(0x4206, daemon, None, None) == 0 and libc.ptrace(0x4207, daemon, None, None) == 0
    seeker = fork(lambda: attempt(os.lseek, log, 0, os.SEEK_END) not in (5, "EIO") and 1)
    def is_answering():   # x86-64
        call = open(f"/proc/{daemon}/syscall").read().split()
        return call[0] in ("1", "20") and attempt(os.readlink, f"/proc/{daemon}/fd/{int(call[1], 16)}") == "/dev/fuse"
    freeze_at_request(daemon, GETATTR)
    while not is_answering(): libc.ptrace(24, daemon, None, None), os.waitpid(daemon, 0x40000000)
    until(lambda: kernels_size(log) >= HIDDEN_END)
    libc.ptrace(17, daemon, None, None), os.kill(daemon, signal.SIGCONT)
    return count_misled("a freeze", [seeker])


def main():
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {CORE})
    return any([freeze_before_the_reply(0), starve_at("a fencing", 1, lambda: gw("fence", "node-1", "--config", DIR).check_returncode()),
                starve_at("a crash", 2, lambda: os.kill(pid("node-2"), signal.SIGKILL))])
run(main)
