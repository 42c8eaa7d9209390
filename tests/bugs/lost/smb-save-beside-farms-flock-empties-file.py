# needs: kind=waits cores=2 seconds=10
"""A job on the farm reads a published file under a shared `flock`, as every HDF5 reader does. An artist saves that file by SMB, and takes no lock.
The open emptied the file, and every write was then refused with "file lock conflict".

Right: the save goes through, as on a local disk, where a `flock` stops no write. A workstation that asks for the lock is still refused (P2, P19, P397).

Cause: Samba asked for conflicting locks before each write, but not before it truncated."""
from smb_client import *

OLD, NEW_BYTES = b"take 1\n" * 10_000, b"take 2\n" * 10_000


def save_by_smb(data: bytes) -> None:
    write(HERE + "/upload", data), smbclient(f"put {HERE}/upload cache.h5", "by-smb")


def main():
    start_samba(), save_by_smb(OLD); assert contents("/by-smb/cache.h5") == OLD
    with open(M[1] + "/by-smb/cache.h5", "rb") as job:
        fcntl.flock(job, fcntl.LOCK_SH), save_by_smb(NEW_BYTES)
        desk = Station("by-smb"); assert desk.lock(desk.open("cache.h5", READ | WRITE), EXCLUSIVE) != 0
    print("the file now has", len(left := contents("/by-smb/cache.h5")), "bytes of", len(OLD))
    assert left in (NEW_BYTES, b"")
    return left == b""


del M[2:]
run_gateway(main)
