# needs: cores=2 seconds=10
"""A workstation has a cache open by SMB. The farm moves it aside, and syncs a new one under its name. The workstation's connection then ends.
The script sends what Linux's client does by itself: it connects again, opens the same name, and carries out the program's next write. That lands in the farm's new file.

Right: the write goes to the file that the program opened, or fails (P2, P27).

Cause: without leases Samba grants no durable handle, and the client does not check that a name still stands for its file.

With CONTROL=1 the connection stays."""
from smb_client import *


def main():
    samba = start_samba(); make("/cache", b"old old")
    desk = Station(); file = desk.open("cache", READ | WRITE)
    os.rename(M[1] + "/cache", M[1] + "/kept"), make("/cache", b"new new")
    if not CONTROL: end_sessions(samba); desk = Station(); file = desk.open("cache", READ | WRITE)
    desk.write(file, b"OLD"), desk.close(file)
    print("the new cache holds", now := contents("/cache"))
    return now == b"OLD new"


del M[2:]
run_gateway(main)
