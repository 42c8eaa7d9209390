# needs: kind=waits cores=2 seconds=8
"""One sector of a file has rotted in the block store. A write of exactly that sector gives EIO, though all else in its block is sound.
Right: a rotten sector gives EIO until it is written again (P296), and docs/block-store.md says to write over it.
Cause: a write that covers part of a block first reads all of it, and fails with that read.
With CONTROL=1 the write covers the whole block."""
from tools import *


def main():
    data = b"".join((b"<sector %d>" % number).ljust(512, b".") for number in range(24))
    save(M[0] + "/plate", data), leave_only_the_store()
    places = addresses_of(b"<sector 9>"); assert places
    for address in places: rot(address + 50, b"rot")
    start(); file = os.open(M[0] + "/plate", os.O_RDWR)
    assert attempt(os.pread, file, 512, 9 * 512) == "EIO"
    at, length = (4096, 4096) if os.environ.get("CONTROL") else (9 * 512, 512)
    written = attempt(os.pwrite, file, data[at:at + length], at); print("the write gives", written)
    assert written == "EIO" or open(M[1] + "/plate", "rb").read() == data
    return written == "EIO"


run(main, "--size", "1G")
