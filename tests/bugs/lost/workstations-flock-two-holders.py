# needs: cores=2 seconds=10
"""A job on the farm holds an exclusive `flock`. A workstation's program is granted one too. The script sends what Linux's SMB client does for that: a lock on the whole range. Its NFS client does the same.

Right: the workstation is refused (P30).

Cause: neither protocol has `flock`, so the server takes a record lock, and the two kinds did not exclude each other.

With CONTROL=1 the job takes a record lock."""
from smb_client import *


def main():
    start_samba(), make("/guard", b"")
    with open(M[1] + "/guard", "r+b") as guard:
        (fcntl.lockf if CONTROL else fcntl.flock)(guard, fcntl.LOCK_EX)
        desk = Station(); status = desk.lock(desk.open("guard", READ | WRITE), EXCLUSIVE, 2**63)
    print("the workstation is told", hex(status))
    return status == 0


del M[2:]
run_gateway(main)
