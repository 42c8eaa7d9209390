# needs: cores=2 seconds=10
"""A workstation has a record lock from the hundredth byte of a published file onwards. A job on the farm is refused a shared `flock`.

Right: it is granted, since the two kinds do not exclude each other (P30).

Cause: a workstation's `flock` comes as a record lock, so on a published file the farm's is one too."""
from smb_client import *


def main():
    start_samba(), make("/by-smb/table", b"x")
    desk = Station("by-smb"); file = desk.open("table", READ | WRITE)
    assert desk.lock(file, EXCLUSIVE, 2**63 - 100, at=100) == 0
    print("the farm is granted a flock:", granted := farm_may_share("/by-smb/table", fcntl.flock))
    desk.close(file); assert farm_may_share("/by-smb/table", fcntl.flock)
    return not granted


del M[2:]
run_gateway(main)
