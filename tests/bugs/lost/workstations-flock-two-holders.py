# needs: kind=waits cores=2 seconds=10
"""A job on the farm holds a `flock`: an exclusive one on its own file, and a shared one on a published file. A workstation's program is granted an exclusive one too.
The script sends what Linux's SMB client does for that: a lock on the whole range.

Right: the workstation is refused (P30).

Cause: neither protocol has `flock`, so the server takes a record lock, and the two kinds did not exclude each other."""
from smb_client import *


def main():
    start_samba(), make("/guard", b""), make("/by-smb/guard", b"")
    reader, writer = Station(), Station("by-smb"); farms, published = reader.open("guard", READ), writer.open("guard", READ | WRITE)
    with open(M[1] + "/guard") as own, open(M[1] + "/by-smb/guard") as other:
        fcntl.flock(own, fcntl.LOCK_EX), fcntl.flock(other, fcntl.LOCK_SH)
        print("the workstation is told", *map(hex, told := [reader.lock(farms, EXCLUSIVE, 2**63), writer.lock(published, EXCLUSIVE, 2**63)]))
    assert 0 in told or writer.lock(published, EXCLUSIVE, 2**63) == 0
    return 0 in told


del M[2:]
run_gateway(main)
