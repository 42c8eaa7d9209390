# needs: kind=waits cores=2 seconds=3
"""A write through an `io_uring` at offset 2^62 is appended. Right: it does what `pwrite` does at that offset."""
from tools import *
def main():
    plain, ringed = [os.open(M[0] + name, os.O_CREAT | os.O_RDWR) for name in ("/plain", "/ringed")]
    for file in (plain, ringed): os.write(file, b"data")
    print("pwrite gives", attempt(os.pwrite, plain, b"far", 1 << 62), "and the size", os.fstat(plain).st_size)
    assert os.pread(plain, 7, 0) != b"datafar"
    ring = Ring(); ring.prepare_write(ringed, b"far", 1 << 62, 0); ring.submit()
    print("the ring gives", ring.result(), "and the size", os.fstat(ringed).st_size)
    return os.pread(ringed, 7, 0) == b"datafar"
run(main)
