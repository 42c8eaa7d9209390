# needs: kind=waits cores=2 seconds=8
"""One sector of a file has rotted in the block store. A write or a punch that puts back exactly that sector gives EIO, though all else in its block is sound.
Right: a rotten sector gives EIO until it is written again (P296). A write that leaves some of it must still fail, and so must one whose kept bytes the block's sum cannot vouch for (P448).
Cause: a write that covers part of a block first read all of it, and failed with that read."""
from tools import *


def main():
    data = bytearray(b"".join((b"<sector %d>" % number).ljust(512, b".") for number in range(32)))
    data[18 * 512:19 * 512] = bytes(512)
    save(M[0] + "/plate", data), leave_only_the_store()
    for sector in (9, 18, 27):
        places = addresses_of(b"<sector %d>" % (sector - 1)); assert places
        for address in places: rot(address + 512 + 50, b"rot")
    start(); file = os.open(M[0] + "/plate", os.O_RDWR)
    assert attempt(os.pread, file, 512, 9 * 512) == "EIO"
    for at, length in [(9 * 512, 511), (9 * 512 + 1, 511), (10 * 512, 512)]: assert attempt(os.pwrite, file, data[at:at + length], at) == "EIO"
    assert attempt(os.pwrite, file, b"n" * 512, 27 * 512) == "EIO" and os.pwrite(file, b"n" * 4096, 24 * 512) == 4096
    written = attempt(os.pwrite, file, data[9 * 512:10 * 512], 9 * 512); print("the write gives", written)
    punched = subprocess.run(["fallocate", "--punch-hole", f"--offset={18 * 512}", "--length=512", M[0] + "/plate"]).returncode
    if written == "EIO" or punched != 0: return True
    data[24 * 512:] = b"n" * 4096
    assert open(M[1] + "/plate", "rb").read() == data
    return False


run(main, "--size", "1G")
