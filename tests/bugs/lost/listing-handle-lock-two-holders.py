# needs: kind=waits cores=2 seconds=4
"""Two nodes both get an exclusive `flock` on one directory, which each has opened as `opendir` does.
Right: one holder at a time, and a listing that is still open keeps no free lock from another node's `flock -n`."""
from tools import *


def open_as_for_a_listing(top: str) -> int:
    return os.open(top + "/shot", os.O_RDONLY | os.O_DIRECTORY | os.O_NONBLOCK)


def try_lock(file: int) -> bool:
    refusal = attempt(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB); assert refusal in (None, "EAGAIN")
    return refusal is None


def main() -> bool:
    os.mkdir(M[0] + "/shot")
    holder = open_as_for_a_listing(M[0]); until(lambda: try_lock(holder))
    rival = open_as_for_a_listing(M[1])
    if try_lock(rival): return True

    fcntl.flock(holder, fcntl.LOCK_UN)
    assert try_lock(os.open(M[1] + "/shot", os.O_RDONLY)), "a free lock was refused"
    return try_lock(holder)


del M[2:]
run(main, "--size", "1G")
