# needs: kind=busy cores=4 seconds=12
"""A log has one writer. A SEEK_END on another node is answered, and gets no processor until the next append has begun.
It counts that append, which is still waiting for a third node, where the bytes cannot be read. Right: it gives the old end, or waits."""
import select
from tools import *

ROUNDS = 3


def seek_on(core: int, file: int, results: int) -> None:
    os.sched_setaffinity(0, {core}), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    os.write(results, b"%d" % os.lseek(file, 0, os.SEEK_END))


def starve(core: int, seconds: float) -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1)), os.sched_setaffinity(0, {core})
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        pass


def counts_too_much(path: str, core: int) -> bool:
    save(M[0] + path, b"old")
    seeker, witness = (os.open(M[node] + path, os.O_RDONLY) for node in (1, 2))
    writer, (answer, results) = os.open(M[0] + path, os.O_WRONLY | os.O_APPEND), os.pipe()
    os.write(writer, b"more"), os.fsync(writer)
    signal_all([pid("node-0")], signal.SIGSTOP)  # so that the seek waits for its lock until its core is taken
    children = [fork(lambda: seek_on(core, seeker, results))]
    time.sleep(.2)
    children.append(fork(lambda: starve(core, .6)))
    time.sleep(.1)
    signal_all([pid("node-2")], signal.SIGSTOP), signal_all([pid("node-0")], signal.SIGCONT)
    time.sleep(.15)
    children.append(fork(lambda: os.write(writer, b"new") and 0))
    end = int(os.read(answer, 99)) if select.select([answer], [], [], .7)[0] else 0
    reachable = kernels_size(witness)
    signal_all([pid("node-2")], signal.SIGCONT)
    assert not any(map(wait, children))
    print(f"the seek gave {end}, and the third node could then read {reachable} bytes")
    return end > reachable


def main() -> bool:
    return any(counts_too_much(f"/log{number}", STARVED) for number in range(ROUNDS))


STARVED, *others = os.sched_getaffinity(0)
os.sched_setaffinity(0, others or {STARVED})
del M[3:]
run(main)
