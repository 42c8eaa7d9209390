# needs: kind=waits cores=2 seconds=15
"""A node crashes. The store's own disk has rotted all of the first half of its journal, its record in the ledger, the superblock,
and an inode that the journal changes. Right: the copies stand in, as they do on a disk without checksums, so the node is recovered and its synced file is read."""
from tools import *
def main():
    save(M[0] + "/spoilt", b"old"); inode = os.stat(M[0] + "/spoilt").st_ino % 2**41 * 512
    leave_only_the_store(), start(); slot = slot_of("node-0"); half = (journal(1) - journal(0)) // 2
    save(M[0] + "/spoilt", b"new"), save(M[0] + "/frame", b"frame"); first = journal(slot); time.sleep(3)   # for a checkpoint
    for address in range(first, first + half, 4096): rot(address, b"rot!" * 1024)
    rot((64 << 10) + slot * 512 + 100, b"rot"), rot(30, b"r"), rot(inode + 400, b"rot")
    removed = len(logged("member removed", "master"))
    os.kill(pid("node-0"), signal.SIGKILL); until(lambda: len(logged("member removed", "master")) > removed or logged("recovery failed"))
    if logged("recovery failed"): return True
    assert logged("do not match their checksums", "store")
    assert attempt(lambda: open(M[1] + "/spoilt", "rb").read()) in (b"new", "EIO")
    return open(M[1] + "/frame", "rb").read() != b"frame"
del M[2:]
run(main, "--size", "1G")
