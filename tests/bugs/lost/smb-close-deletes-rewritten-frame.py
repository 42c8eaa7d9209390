# needs: cores=2 seconds=10
"""An artist deletes a bad frame by SMB while a viewer has it open, and that call returns. The farm renders it again under the same name, with `O_CREAT | O_TRUNC`, and syncs it.
When the viewer closes the old one, the new one is deleted.

Right: the new frame stays, since nobody has deleted it (P2).

Cause: Samba puts a deletion off until the last close, so the farm rewrites the doomed file. Its inode is the same, so no comparison of inodes can save it.

With CONTROL=1 the viewer closes first."""
from smb_client import *


def main():
    start_samba(), make("/frame", b"bad take")
    viewer = Station(); shown = viewer.open("frame", READ)
    assert "NT_STATUS" not in smbclient("del frame")
    if CONTROL: viewer.close(shown)
    with open(M[1] + "/frame", "wb", 0) as file: file.write(b"good take"), os.fsync(file)
    assert contents("/frame") == b"good take"
    if not CONTROL: viewer.close(shown)
    print("the folder has:", left := os.listdir(M[1]))
    return "frame" not in left


del M[2:]
run_gateway(main)
