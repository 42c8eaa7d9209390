# needs: cores=2 seconds=10
"""A workstation turns its exclusive lock into a shared one by SMB, as a program for Windows does: it adds a shared lock, and unlocks once. The farm was refused a shared lock.

Right: it is granted one (P30).

Cause: Linux's client sends just the same for `F_GETLK`, so the node made no downgrade for Samba."""
from smb_client import *


def main():
    start_samba(), make("/by-smb/table", b"x")
    desk = Station("by-smb"); file = desk.open("table", READ | WRITE)
    assert desk.lock(file, EXCLUSIVE) == desk.lock(file, SHARED) == desk.lock(file, UNLOCK) == 0
    print("the farm is granted a shared lock:", granted := farm_may_share("/by-smb/table"))
    assert desk.lock(file, UNLOCK) == 0 and not farm_sees_lock("/by-smb/table")
    return not granted


del M[2:]
run_gateway(main)
