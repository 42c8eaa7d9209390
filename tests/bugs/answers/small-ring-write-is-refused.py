# needs: kind=waits cores=2 seconds=3
"""A thread writes a file in order through an `io_uring`, 8 KiB at a time. Between two of its calls another node writes elsewhere in the file, and the size never changes.
The next call gives `EAGAIN`. Right: each is written whole, as in 0.6.0 (P60).

Cause: it is taken for a later piece of the call before it."""
from tools import *
BLOCK = 8192


def write_by_ring(file: int, offset: int) -> int:
    ring = Ring(); ring.prepare_write(file, bytes(BLOCK), offset, 0), ring.submit()
    return ring.result()


def main() -> bool:
    save(M[0] + "/image", bytes(1 << 20))
    ours, theirs = [os.open(top + "/image", os.O_WRONLY) for top in M]
    results = []
    for block in range(8):
        results.append(write_by_ring(ours, block * BLOCK))
        if block % 2: os.pwrite(theirs, b"x", 900_000)
    print(results); assert set(results) <= {BLOCK, -errno.EAGAIN}
    return -errno.EAGAIN in results


del M[2:]
run(main, "--size", "1G")
