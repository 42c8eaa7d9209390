# needs: cores=2 seconds=25
"""A workstation saves a draft by SMB, flushes it, and renames it to its final name. The gateway's daemon dies before its next commit. The final name is gone.

Right: the change stays. Linux's client sends nothing for the `fsync` of a folder and returns 0, so a program there has done all that it can (P2, P39).

Cause: Samba syncs no change of names, and the node did not commit them.

With CONTROL=1 a program on the gateway syncs the folder first."""
from smb_client import *


def main():
    gateway = start_samba()
    desk = Station("by-smb"); file = desk.open("draft", WRITE | DELETE, expect=NEW)
    desk.write(file, b"take 1"); assert desk.flush(file) == desk.rename(file, "scene") == 0
    if CONTROL: os.fsync(os.open(to_write("/by-smb"), os.O_RDONLY))
    os.kill(gateway.node, signal.SIGKILL)
    until(lambda: logged("fencing done"))
    print("the folder has", names := os.listdir(M[1] + "/by-smb"))
    return names != ["scene"]


del M[2:]
run_gateway(main)
