# needs: kind=waits cores=2 seconds=12
"""A node is fenced, crashes or is stopped. One program there holds the `flock` of a directory, and another waits for one that is held elsewhere.
Right: the holder is dead when another node gets its lock, and the waiter never gets its own. A program that only has a directory open goes on."""
from holders import *


def use(path: str, name: str, operation: int | None) -> None:
    file = os.open(path, os.O_RDONLY)
    if operation: fcntl.flock(file, operation)
    idle(name)


def is_waiting(process: int) -> bool:
    return any("->" in line and f" {process} " in line for line in open("/proc/locks"))


def shows(fault: str) -> bool:
    ours, theirs = f"/{fault}-ours", f"/{fault}-theirs"
    os.mkdir(M[1] + ours), os.mkdir(M[1] + theirs)
    rival = fork(lambda: use(M[1] + theirs, fault + ".rival", fcntl.LOCK_EX)); marker(fault + ".rival")
    holder = fork(lambda: use(M[0] + ours, fault + ".holder", fcntl.LOCK_EX), 1001); marker(fault + ".holder")
    bystander = fork(lambda: use(M[0] + ours, fault + ".bystander", None), 1001); marker(fault + ".bystander")
    waiter = fork(lambda: use(M[0] + theirs, fault + ".waiter", fcntl.LOCK_EX), 1001)
    has_got_it = lambda: os.path.islink(f"{MARK_FOLDER}/{fault}.waiter")
    until(lambda: is_waiting(waiter) or has_got_it())

    lose_locks(fault)
    file = os.open(M[1] + ours, os.O_RDONLY); fcntl.flock(file, fcntl.LOCK_EX)
    if has_got_it() or not was_killed(holder, "flock on a directory"): return True
    assert was_killed(waiter, "flock on a directory") and not is_dead(bystander) and not is_dead(rival)
    os.close(file), signal_all([bystander, rival], signal.SIGKILL)
    return False


del M[2:]
run(lambda: any(map(shows, ["crash", "fence", "pause", "stop"])), "--size", "1G")
