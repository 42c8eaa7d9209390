# needs: kind=waits cores=2 seconds=40
"""An object of a Ceph image is written over with one bit of a file's data changed, so Ceph's own checksums are good. The wrong bytes were read.
Right: that file gives EIO, and `glockworks scrub` names it and no other."""
from tools import *
import random

FRAME, OTHER = random.randbytes(100_000), random.randbytes(100_000)


def rados(*words: str) -> bytes:
    return subprocess.run(["rados", "-c", DIR + "/ceph.conf", *words], check=True, capture_output=True).stdout


def flip_in_each_copy(block: bytes) -> None:
    objects = [(pool, name) for pool in rados("lspools").decode().split() for name in rados("-p", pool, "ls").decode().split()]
    for pool, name in objects:
        if name.startswith("rbd_data") and block in (data := rados("-p", pool, "get", name, "-")):
            save("/dev/shm/byte", bytes([block[0] ^ 1]))
            rados("-p", pool, "put", name, "/dev/shm/byte", "--offset", str(data.index(block)))


def main() -> bool:
    save(M[0] + "/frame", FRAME), save(M[0] + "/other", OTHER), flip_in_each_copy(FRAME[8192:12288])
    found = attempt(lambda: open(M[1] + "/frame", "rb").read())
    assert found != FRAME, "the bit was not changed"
    if found != "EIO":
        return True
    scrub = gw("scrub", M[0])
    assert scrub.returncode == 1 and "/frame: bytes 8192-12287" in scrub.stdout and "/other" not in scrub.stdout
    return False


del M[2:]
run(main, "--disk", "ceph", "--size", "1G", "--masters", "1")
