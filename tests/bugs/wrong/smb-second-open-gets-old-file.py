# needs: kind=waits cores=2 seconds=10
"""A workstation has a frame open by SMB, and the farm replaces it. A program there opens the name again. Linux's client gives it the handle that it has, so it read the old frame.

Right: it gets the new frame, or an error (P163). A new handle reads the new one.

Cause: the node served a file that had lost its last name for as long as Samba kept it open."""
from smb_client import *


def main():
    start_samba(), make("/frame", b"old")
    desk = Station(); file = desk.open("frame", READ); assert desk.read(file) == b"old"
    make("/draft", b"new"), os.rename(M[1] + "/draft", M[1] + "/frame")
    print("the read gives", hex(status := desk.ask(8, struct.pack("<HxxIQ16s17x", 49, 3, 0, file))[0]))
    assert desk.read(desk.open("frame", READ)) == b"new"
    return status == 0


del M[2:]
run_gateway(main)
