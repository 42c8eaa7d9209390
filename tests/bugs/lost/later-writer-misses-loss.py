# needs: kind=waits cores=2 seconds=5
"""Node 0 stores to a file and crashes. A job on node 1 then opens it and writes another part, and its `fsync` gives 0. Right: it gets what it would on ext4 or XFS after a crash."""
from local_disk import *


def store(top: str) -> mmap.mmap:
    save(top + "/frame", b"old...")
    view = mmap.mmap(os.open(top + "/frame", os.O_RDWR), 3)
    view[:] = b"new"
    return view


def take_over(top: str) -> tuple:
    with open(top + "/frame", "r+b", buffering=0) as job:
        os.pwrite(job.fileno(), b"own", 3)
        return attempt(os.fsync, job.fileno()), job.read()


def case(disk: LocalDisk) -> tuple:
    disk.crash_after(lambda: store(disk.top))
    return take_over(disk.top)


def main() -> bool:
    _still_mapped = store(M[0])
    os.kill(pid("node-0"), signal.SIGKILL)
    ours = take_over(M[1])
    # The kernel may write the page back before the crash.
    return differs_from_local_disks(ours, case) and ours != (None, b"newown")


del M[2:]
run(main, "--size", "1G")
