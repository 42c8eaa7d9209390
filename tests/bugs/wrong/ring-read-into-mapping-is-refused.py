# needs: kind=waits cores=2 seconds=3
"""A direct read through an `io_uring` goes into a mapping that another process keeps syncing. Right: it succeeds, and does not give `EAGAIN` or `EBUSY`."""
from tools import *
READ = 22
def main():
    save(M[0] + "/plate", b"p" * 4096), save(M[0] + "/frame", bytes(4096))
    plate, frame = os.open(M[0] + "/plate", os.O_RDWR), mmap.mmap(os.open(M[0] + "/frame", os.O_RDWR), 4096)
    def keep_syncing():
        while True: frame[0] = 1; frame.flush()
    fork(keep_syncing)
    for _ in range(200):
        ring, frame[1:] = Ring(), bytes(4095)
        ring.entry[:] = struct.pack("BBHiQQII", READ, 0, 0, plate, 0, ctypes.addressof(ctypes.c_char.from_buffer(frame)), 4096, 0).ljust(64, b"\0")
        ring.submit(); result = ring.result()
        assert result in (4096, -errno.EAGAIN, -errno.EBUSY), result
        if result < 0: return True
        assert frame[1:] == b"p" * 4095
    assert open(M[1] + "/frame", "rb").read()[1:] == b"p" * 4095
run(main)
