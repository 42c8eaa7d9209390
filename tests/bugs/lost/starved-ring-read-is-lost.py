# needs: kind=busy cores=4 seconds=40
"""Programs read through an `io_uring` into shared mappings whose pages keep being dropped, on cores that are starved.
A later request of a read is refused, and the ring asks for the rest from the wrong offset.
Right: once a read has returned its count, another node sees its bytes. With CONTROL=1 nothing starves the cores."""
from watch import *
READERS, LENGTH, READ = 6, (1 << 20) + 10_000, 22
use_nodes(2)
lost, kept, ended = Figures(READERS), Figures(READERS), Figures(READERS)


def keep_dropping(target: int) -> None:
    while True: mmap.mmap(target, LENGTH).close(), time.sleep(0.002)


def read_by_ring(source: int, view: mmap.mmap) -> int:
    ring = Ring()
    ring.entry[:] = struct.pack("BBHiQQI", READ, 0, 0, source, 0, ctypes.addressof(ctypes.c_char.from_buffer(view)), LENGTH).ljust(64, b"\0")
    ring.submit(); count = ring.result(); os.close(ring.file)
    assert count > 0 or -count in (errno.EAGAIN, errno.EBUSY), count
    return max(count, 0)


def keep_reading(reader: int, end: float) -> None:
    source, target = (os.open(f"{M[0]}/{name}-{reader}", os.O_CREAT | os.O_RDWR) for name in ("source", "target"))
    os.ftruncate(target, LENGTH); view = mmap.mmap(target, LENGTH)
    fork(lambda: keep_dropping(target))
    elsewhere = lambda: open(f"{M[1]}/target-{reader}", "rb").read()
    while time.monotonic() < end and not any(lost):
        data = os.urandom(LENGTH); os.pwrite(source, data, 0)
        count = read_by_ring(source, view); seen = elsewhere()
        if seen[:count] != data[:count]:
            pages = [at >> 12 for at in range(0, count, 4096) if seen[at:count][:4096] != data[at:count][:4096]]
            synced = attempt(view.flush) or "success"; time.sleep(2)
            print(f"{len(pages)} pages from {pages[0]} to {pages[-1]} are old, msync gives {synced}, and they come later: {elsewhere()[:count] == data[:count]}", flush=True)
            lost[reader] = 1
        else:
            kept[reader] += count > 0
    ended[reader] = 1


def main() -> bool:
    end = time.monotonic() + 30
    for core in [] if os.environ.get("CONTROL") else sorted(os.sched_getaffinity(0))[:4] * 6: fork(lambda: spin([core]))
    for reader in range(READERS): fork(lambda: keep_reading(reader, end))
    assert within(200, lambda: any(lost) or all(ended)) and (any(lost) or any(kept))
    print(f"{sum(kept):.0f} reads were kept, and the daemon gave frames up {len(logged('too many pages are pinned'))} times")
    return any(lost)


run(main, "--size", "4G")
