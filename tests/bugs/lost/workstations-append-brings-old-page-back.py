# needs: cores=2 seconds=10
"""A program on a workstation has read a small file by NFS, and keeps it open. The farm changes its first line, and syncs it. The program appends a line, and the old first line is back.
The script sends what Linux's client does: the whole of its cached page. Its SMB client does so too in Linux 6.12, if the file has been mapped.

Right: an append changes no earlier byte (P2, P24).

Cause: the client widens a write to its page, so the node sees an ordinary write.

With CONTROL=1 only the new line is sent."""
from gateway import *


def main():
    start_ganesha(), make("/log", b"state=old\n")
    desk = Remote(3, "/log", os.O_RDWR); page = desk.read()
    make("/log", b"state=new\n")
    assert (desk.write(b"desk\n", len(page)) if CONTROL else desk.write(page + b"desk\n")) > 0 and desk.sync() == 0
    print("the log holds", now := contents("/log"))
    return now == b"state=old\ndesk\n"


del M[2:]
run_gateway(main)
