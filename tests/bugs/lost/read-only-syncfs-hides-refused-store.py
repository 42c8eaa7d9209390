# needs: kind=waits cores=2 seconds=10
"""A full store refuses a mapping's pages. A program makes the mount read-only by the `mount` system call, without the helper. `syncfs` then succeeds.
Right, as on ext4 after a failed writeback: it fails."""
from full_store import *
from remounts import *


def paint() -> None:
    frame = os.open(M[0] + "/frame", os.O_CREAT | os.O_RDWR)
    os.ftruncate(frame, 64 << 20)
    view = mmap.mmap(frame, 4 << 20)
    bring_in(view), fill_store()
    view[:] = b"x" * len(view)
    assert attempt(view.flush) == "ENOSPC"


def main() -> bool:
    assert wait(fork(paint)) == 0
    remount_read_only(0, earlier_records=0)
    return syncfs_succeeds(0)


del M[1:]
run(main, "--size", "1G")
