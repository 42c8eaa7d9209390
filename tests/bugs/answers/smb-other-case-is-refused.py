# needs: cores=2 seconds=10
"""A workstation opens the farm's `Take` as `take` by SMB, as a program for Windows may. It was told that there is no such file.

Right, for such a program: it reads the file.

Cause: a share that can be written needs `case sensitive = yes`, since a save would otherwise overwrite a name that differs in case."""
from smb_client import *


def main():
    start_samba(), make("/Take", b"the farm's")
    desk = Station(); assert desk.read(desk.open("Take", READ)) == b"the farm's"
    print("the open gives", hex(status := desk.ask(5, opening("take", READ))[0]))
    assert status in (0, 0xc0000034)                             # OBJECT_NAME_NOT_FOUND
    return status != 0


del M[2:]
run_gateway(main)
