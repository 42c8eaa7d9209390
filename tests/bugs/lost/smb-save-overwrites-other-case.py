# needs: cores=2 seconds=10
"""A published folder has `Take`. A workstation saves `take` by SMB, as Linux's client does for `> take`. The first file is overwritten, and no `take` is made.

Right: there are two files, as on any node (P2, P19).

Cause: Samba ignores case unless the share has `case sensitive = yes`.

With CONTROL=1 the workstation saves under another name."""
from smb_client import *


def main():
    start_samba(), make("/by-smb/Take", b"the first")
    desk = Station("by-smb"); file = desk.open("other" if CONTROL else "take", WRITE, expect=OVERWRITE)
    desk.write(file, b"the artist's"), desk.close(file)
    print("the folder has", os.listdir(M[1] + "/by-smb"), "and Take holds", now := contents("/by-smb/Take"))
    return now == b"the artist's"


del M[2:]
run_gateway(main)
