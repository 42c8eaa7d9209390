# needs: kind=waits cores=2 seconds=8
"""A program on the farm has a shared `F_OFD_SETLK` lock on a published file. It takes a `flock` through the same descriptor, and drops it. The gateway is then granted an exclusive lock on the same bytes.
Right: the two kinds are independent, as on the farm's own files, so the first lock stays (P30).

Cause: on a published file a `flock` is a record lock, and the kernel gives both the same owner."""
from smb_client import *


def main() -> bool:
    start_samba(), make("/by-smb/scene", b"take 1")
    reader, writer = os.open(M[1] + "/by-smb/scene", os.O_RDONLY), os.open(to_write("/by-smb/scene"), os.O_RDWR)
    def try_to_exclude() -> str | None: return attempt(fcntl.lockf, writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
    fcntl.fcntl(reader, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 0, 6, 0)); assert try_to_exclude() == "EAGAIN"
    fcntl.flock(reader, fcntl.LOCK_SH), fcntl.flock(reader, fcntl.LOCK_UN)
    refusal = try_to_exclude(); assert refusal in (None, "EAGAIN")
    fcntl.flock(reader, fcntl.LOCK_SH), os.close(reader), until(lambda: try_to_exclude() is None), os.close(writer)
    return refusal is None


del M[2:]
run_gateway(main)
