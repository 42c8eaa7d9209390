# needs: kind=waits cores=2 seconds=6
"""A program takes a lock, and starts a job that closes the descriptor and forks into a session of its own. The node is fenced, and kills the program.
The job holds no lock, so it lives, and overwrites what the next holder has synced. Right: no worse than when the program is killed on ext4 or XFS."""
from holders import *
from local_disk import *


def outcome(name: str, here: str, there: str, end: Callable[[int], object]) -> str:
    """What the file has at last. The first holder works in `here`, and the next in `there`."""
    def job() -> None:
        os.setsid(), mark(name + ".job"), marker(name + ".go"), save(here + "/data", b"old")

    def hold() -> None:
        file = os.open(here + "/lock", os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX)
        wait(fork(lambda: os.close(file) or fork(job) and 0)), idle(name + ".holder")

    save(there + "/lock", b""), fork(hold); holder, orphan = marker(name + ".holder"), marker(name + ".job")
    end(holder); assert wait(holder) == -signal.SIGKILL
    fcntl.flock(os.open(there + "/lock", os.O_RDWR), fcntl.LOCK_EX), save(there + "/data", b"new")
    mark(name + ".go"), until(lambda: is_dead(orphan))
    return open(there + "/data").read()


def main() -> bool:
    ours = outcome("ours", M[0], M[1], lambda _holder: lose_locks())
    return differs_from_local_disks(ours, lambda disk: outcome(disk.kind, disk.top, disk.top, lambda holder: os.kill(holder, signal.SIGKILL)))


del M[2:]
run(main, "--size", "1G")
