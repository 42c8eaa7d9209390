# needs: kind=waits cores=2 seconds=10
"""A job holds an `fcntl` lock on a frame log while it writes there. A workstation reads the log by SMB, and takes no lock. It was refused with "file lock conflict".

Right: the read works, since the lock is advisory (P163, P394).

Cause: Samba asked for conflicting locks before each read."""
from smb_client import *

LOCK_CONFLICT = 0xC0000054


def main():
    start_samba(), make("/frames.log", b"frame 1 done\n")
    with open(M[0] + "/frames.log", "ab") as job:
        fcntl.lockf(job, fcntl.LOCK_EX)
        desk = Station(); status, answer = desk.ask(8, struct.pack("<HxxIQ16s17x", 49, 99, 0, desk.open("frames.log", READ)))
    print("the read gives", hex(status), answer[16:])
    assert status == LOCK_CONFLICT or answer[16:] == b"frame 1 done\n"
    return status == LOCK_CONFLICT


del M[2:]
run_gateway(main)
