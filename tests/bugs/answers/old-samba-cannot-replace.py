# needs: cores=2 seconds=10
"""A gateway still has Debian 12's own Samba 4.17. A workstation renames a draft over a scene, and deletes another file.

Right: both succeed (P21).

Cause: the node let Samba replace only a file of which it has a descriptor, and that version keeps none."""
from smb_client import *


def main():
    start_samba(), make("/scene", b"old"), make("/draft", b"new"), make("/other", b"")
    desk = Station(); print("the rename gives", hex(status := desk.rename(desk.open("draft", DELETE), "scene", replace=True)))
    if status: return True
    assert "NT_STATUS" not in smbclient("del other") and os.listdir(M[1]) == ["scene"] and contents("/scene") == b"new"


del M[2:]
run_gateway(main, backports=False)
