# needs: kind=waits cores=2 seconds=10
"""Two programs on one workstation each open a file by SMB and take a shared lock on it. The first closes its handle. A job on the farm was then granted an exclusive lock, while the second still held its own.

Right: nobody gets one until both have let go (P30). An exclusive lock too outlasts another program's close.

Cause: Samba takes no lock in the kernel for a range that the same connection has locked already, yet the first lock belongs to the first handle's description."""
from smb_client import *


def main():
    start_samba(), make("/by-smb/cache", b"x")
    desk = Station("by-smb"); one, other = desk.open("cache", READ), desk.open("cache", READ | WRITE)
    assert desk.lock(one, SHARED) == desk.lock(other, SHARED) == 0
    desk.close(one); rival = Station("by-smb")
    with open(M[1] + "/by-smb/cache") as file: farm = attempt(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    if farm != "EROFS" or rival.lock(rival.open("cache", READ | WRITE), EXCLUSIVE) == 0: return True
    assert desk.lock(other, UNLOCK) == 0
    assert desk.lock(other, EXCLUSIVE) == 0
    desk.close(desk.open("cache", READ))
    if farm_may_share("/by-smb/cache"): return True
    desk.close(other); assert farm_may_share("/by-smb/cache")


del M[2:]
run_gateway(main)
