# needs: kind=waits cores=2 seconds=10
"""Two other nodes have a file mapped writable, and load from it. A program opens the file, and reads across its end through an `io_uring`. It is given the file's last bytes again and again, with a count to match.
Right (P3, P19): the read ends where the file does. With CONTROL=1 nobody else uses the file."""
from tools import *
DATA = b"12345678"


def read_by_ring(file: int) -> bytes:
    ring, buffer = Ring(), ctypes.create_string_buffer(4096)
    ring.entry[:] = struct.pack("BBHiQQI", 22, 0, 0, file, 0, ctypes.addressof(buffer), len(buffer)).ljust(64, b"\0")   # IORING_OP_READ
    ring.submit(); count = ring.result(); assert count >= 0, count
    return buffer.raw[:count]


def main() -> bool:
    save(M[0] + "/frame", DATA)
    views = [] if os.environ.get("CONTROL") else [mmap.mmap(os.open(top + "/frame", os.O_RDWR), len(DATA)) for top in M[1:]]
    for view in views * 8: assert view[:] == DATA
    file = os.open(M[0] + "/frame", os.O_RDONLY); assert os.pread(file, 4096, 0) == DATA
    found = read_by_ring(file); print(len(found), "bytes:", found[:24])
    return found != DATA


del M[3:]
run(main, "--size", "1G")
