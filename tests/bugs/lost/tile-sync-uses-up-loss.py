# needs: kind=waits cores=2 seconds=5
"""Node 0 stores to a frame and crashes. A job's `msync` of its own tile on node 1 passes over that. The frame is then cut down to that tile, so that the same call covers all of it.
Right: the loss was kept for such a sync, which fails once."""
from tools import *


def main() -> bool:
    save(M[1] + "/frame", bytes(8192))
    theirs, own = [mmap.mmap(os.open(top + "/frame", os.O_RDWR), 4096) for top in M]
    theirs[:3] = b"new"
    os.kill(pid("node-0"), signal.SIGKILL)
    own[3:6] = b"own"
    assert attempt(own.flush) is None
    os.truncate(M[1] + "/frame", 4096)
    answers = [attempt(own.flush) for _ in range(2)]
    print("once the tile was the whole frame, its syncs gave", answers)
    return answers != ["EIO", None]


del M[2:]
run(main, "--size", "1G")
