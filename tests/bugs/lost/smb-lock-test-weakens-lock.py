# needs: cores=2 seconds=10
"""A program on a workstation holds an exclusive lock by SMB, and asks with `F_GETLK` whether it could read-lock the range. The script sends what Linux's client does for that.
A job on the farm is then granted a shared lock.

Right: a question changes no lock (P30).

Cause: SMB has no such question, so the client takes a shared lock, and unlocks. An unlock takes the exclusive lock first.

With CONTROL=1 the program does not ask."""
from smb_client import *


def main():
    start_samba(), make("/table", b"x")
    desk = Station(); file = desk.open("table", READ | WRITE)
    assert desk.lock(file, EXCLUSIVE) == 0 and not farm_may_lock("/table", fcntl.LOCK_SH)
    if not CONTROL: assert desk.lock(file, SHARED) == desk.lock(file, UNLOCK) == 0
    print("the farm is granted a shared lock:", shown := farm_may_lock("/table", fcntl.LOCK_SH))
    return shown


del M[2:]
run_gateway(main)
