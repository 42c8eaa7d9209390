# needs: cores=2 seconds=10
"""A program on a workstation has a log open by SMB with `O_APPEND`. The farm appends a line, and syncs it. The program's next line overwrites that one.
The script sends what Linux's client does: a write at the size that it last heard of. Its NFS client does the same.

Right: both lines are there (P2, P24).

Cause: the client chooses the place, so the node sees an ordinary write.

With CONTROL=1 the program opens the log after the farm's line."""
from smb_client import *


def main():
    start_samba(), make("/log", b"start\n")
    desk = Station(); file = desk.open("log", READ | WRITE); end = desk.size(file)
    with open(M[1] + "/log", "ab", 0) as log: log.write(b"farm\n"), os.fsync(log)
    desk.write(file, b"desk\n", desk.size(file) if CONTROL else end), desk.close(file)
    print("the log holds", now := contents("/log"))
    return now == b"start\ndesk\n"


del M[2:]
run_gateway(main)
