# needs: kind=waits cores=2 seconds=8
"""Two sectors in one block of a file have rotted in the block store. A write of exactly one of them gives EIO.
Right: a rotten sector gives EIO until it is written again (P296).
Cause: a node writes whole blocks, so it needs the other sector's bytes."""
from tools import *


def main():
    save(M[0] + "/plate", b"".join((b"<sector %d>" % number).ljust(512, b".") for number in range(24))), leave_only_the_store()
    for sector in (9, 12):
        places = addresses_of(b"<sector %d>" % sector); assert places
        for address in places: rot(address + 50, b"rot")
    start(); file = os.open(M[0] + "/plate", os.O_RDWR)
    written = attempt(os.pwrite, file, b"n" * 512, 9 * 512); print("the write gives", written)
    assert os.pwrite(file, b"n" * 4096, 4096) == 4096
    return written == "EIO"


run(main, "--size", "1G")
