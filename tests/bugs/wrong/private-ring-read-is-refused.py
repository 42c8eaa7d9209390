# needs: kind=waits cores=2 seconds=5
"""A program reads a plate of 4 MiB into private memory by `IORING_OP_READV`. It also maps a frame, which another process keeps storing to and syncing.
The read gives `EBUSY` or `EAGAIN`, or ends short. Right: it gives the whole plate. With CONTROL=1 it is an `IORING_OP_READ`."""
from tools import *
import collections
READV, READ, BY_A_WORKER, SIZE = 1, 22, 16, 4 << 20
def main():
    save(M[0] + "/plate", b"p" * SIZE), save(M[0] + "/frame", bytes(4096))
    plate, frame = os.open(M[0] + "/plate", os.O_RDWR), mmap.mmap(os.open(M[0] + "/frame", os.O_RDWR), 4096)
    def keep_syncing():
        while True: frame[0] = 1; frame.flush()
    painter, buffer, results = fork(keep_syncing), ctypes.create_string_buffer(SIZE), collections.Counter()
    parts = ctypes.create_string_buffer(struct.pack("QQ", ctypes.addressof(buffer), SIZE))
    code, target, length = (READ, buffer, SIZE) if os.environ.get("CONTROL") else (READV, parts, 1)
    for _ in range(50):
        ring = Ring()
        ring.entry[:] = struct.pack("BBHiQQII", code, BY_A_WORKER, 0, plate, 0, ctypes.addressof(target), length, 0).ljust(64, b"\0")
        ring.submit(); result = ring.result(); ring.entry.close(), ring.queues.close(), os.close(ring.file)
        results["whole" if result == SIZE else "short" if result >= 0 else errno.errorcode[-result]] += 1
    os.kill(painter, signal.SIGKILL), print(dict(results))
    assert set(results) <= {"whole", "short", "EAGAIN", "EBUSY"}
    return set(results) != {"whole"}
del M[1:]
run(main, "--size", "1G")
