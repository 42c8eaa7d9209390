# needs: kind=waits cores=2 seconds=3
"""A direct read through an `io_uring` goes into a mapping that another node keeps reading. Right: it succeeds, and does not give `EAGAIN` or `EBUSY`."""
from tools import *
READ = 22
def main():
    save(M[0] + "/plate", b"p" * 4096), save(M[0] + "/frame", bytes(4096))
    plate, frame = os.open(M[0] + "/plate", os.O_RDWR), mmap.mmap(os.open(M[0] + "/frame", os.O_RDWR), 4096)
    def keep_reading():
        other = os.open(M[1] + "/frame", os.O_RDONLY)
        while True: os.pread(other, 1, 0)
    fork(keep_reading)
    for _ in range(200):
        ring = Ring()
        ring.entry[:] = struct.pack("BBHiQQII", READ, 0, 0, plate, 0, ctypes.addressof(ctypes.c_char.from_buffer(frame)), 4096, 0).ljust(64, b"\0")
        ring.submit(); result = ring.result()
        assert result in (4096, -errno.EAGAIN, -errno.EBUSY), result
        if result < 0: return True
run(main)
