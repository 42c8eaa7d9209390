# needs: kind=waits cores=2 seconds=5
"""Node 0 writes to two files that no other node has open, and crashes with both still open. A collector on node 1 opens one, and its `fsync` gives 0. It renames the other, with no error.
Right: the writes are there, or the collector gets what it would on ext4 or XFS after a crash."""
from local_disk import *


def prepare(top: str) -> None:
    save(top + "/frame", b"old"), save(top + "/next.tmp", b"")


def write(top: str) -> None:
    for name in "/frame", "/next.tmp":
        assert os.write(os.open(top + name, os.O_WRONLY), b"new") == 3


def collect(top: str) -> tuple:
    with open(top + "/frame", "rb") as frame:
        synced = attempt(os.fsync, frame.fileno()), frame.read()
    renamed = attempt(os.rename, top + "/next.tmp", top + "/next")
    with open(top + "/next", "rb") as published:
        return synced, (renamed, published.read())


def case(disk: LocalDisk) -> tuple:
    prepare(disk.top), disk.crash_after(lambda: write(disk.top))
    return collect(disk.top)


def main() -> bool:
    prepare(M[0]), write(M[0]), os.kill(pid("node-0"), signal.SIGKILL)
    ours, theirs = collect(M[1]), on_local_disks(case)
    print("outcomes:", {"glockworks": ours, **theirs})
    # A commit can come before the crash.
    return any(outcome not in [(None, b"new")] + [local[file] for local in theirs.values()] for file, outcome in enumerate(ours))


del M[2:]
run(main, "--size", "1G")
