# needs: kind=waits cores=2 seconds=5
"""A node that may not look at other programs mounts, and then refuses their `fcntl` locks. Yama's `ptrace_scope` cannot be lowered again, so here the node lacks
CAP_SYS_PTRACE, which fails the same check. Right: it refuses to mount, or grants the lock."""
from tools import *
PR_CAPBSET_DROP, CAP_SYS_PTRACE = 24, 19


def main():
    def try_to_mount():
        assert libc.prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0) == 0
        return gw("up", DIR).returncode
    def lock():
        with open(M[0] + "/lock", "w") as file: return attempt(fcntl.lockf, file, fcntl.LOCK_EX)
    assert lock() is None
    stop("node-0")
    if wait(fork(try_to_mount)): assert logged("ptrace", "node-0"); return False
    print("the lock gives", outcome := lock()); assert outcome in (None, "ENOLCK")
    return outcome


del M[1:]
run(main, "--size", "1G")
