# needs: cores=2 seconds=10
"""Two programs on one workstation each open a file by SMB and take a shared lock on it. The first closes its handle.
A job on the farm is then granted an exclusive lock, while the second still holds its own.

Right: the job is refused until both have let go (P30).

Cause: Samba takes no lock in the kernel for a range that the same connection has locked already, yet the first lock belongs to the first handle's description.

With CONTROL=1 the programs are on two workstations."""
from smb_client import *


def main():
    start_samba(), make("/cache", b"x")
    first = Station(); second = Station() if CONTROL else first
    one, other = first.open("cache", READ), second.open("cache", READ)
    assert first.lock(one, SHARED) == second.lock(other, SHARED) == 0 and not farm_may_lock("/cache")
    first.close(one)
    print("the farm is granted an exclusive lock:", shown := farm_may_lock("/cache"))
    assert second.lock(other, UNLOCK) == 0
    return shown


del M[2:]
run_gateway(main)
