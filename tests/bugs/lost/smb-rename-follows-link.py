# needs: cores=2 seconds=10
"""A published folder has `v1`, and a symbolic link `latest` to it. A workstation saves a draft by SMB and renames it over `latest`, as an editor does. It replaces `v1`.

Right: the link is replaced, or the rename is refused, and `v1` stays (P2, P21).

Cause: Samba 4.22 resolves the last part of each of a rename's names. Samba 4.17 does not.

With CONTROL=1 `latest` is a copy."""
from smb_client import *


def main():
    start_samba(), make("/by-smb/v1", b"take 1"), make("/by-smb/draft", b"take 2")
    make("/by-smb/latest", b"take 1") if CONTROL else os.symlink("v1", to_write("/by-smb/latest"))
    desk = Station("by-smb"); status = desk.rename(desk.open("draft", DELETE), "latest", replace=True)
    print("the rename gives", hex(status), "and v1 holds", now := contents("/by-smb/v1"))
    return now == b"take 2"


del M[2:]
run_gateway(main)
