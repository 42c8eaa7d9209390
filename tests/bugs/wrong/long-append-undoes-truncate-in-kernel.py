# needs: kind=busy cores=3 seconds=10
"""Another node empties a log between the pieces of an append that has landed whole. The later pieces raise the kernel's size again.
The next append, which races nothing, then leaves a false position. Right (P400): it is the end of the file."""
from watch import *

SEGMENTS, TURNS = [b"a" * 1000] * 1024, 150


def is_false(name: str) -> bool:
    save(M[0] + name, b"")
    log, other = os.open(M[0] + name, os.O_WRONLY | os.O_APPEND), os.open(M[1] + name, os.O_WRONLY)

    def append() -> None:   # It gives way to all others between pieces.
        os.sched_setaffinity(0, CORE), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        assert os.writev(log, SEGMENTS) == sum(map(len, SEGMENTS))

    child = fork(append)
    while not kernels_size(log):
        pass
    os.ftruncate(other, 0)
    assert not wait(child)
    os.write(log, b"next")
    position, size = os.lseek(log, 0, os.SEEK_CUR), os.fstat(other).st_size
    os.close(log), os.close(other), os.unlink(M[0] + name)
    if position != size:
        print(f"the position is {position}, and the size {size}")
    return position != size


CORE = {max(os.sched_getaffinity(0))}
use_nodes(2)
run(lambda: any(is_false(f"/log-{turn}") for turn in range(TURNS)), "--size", "1G")
