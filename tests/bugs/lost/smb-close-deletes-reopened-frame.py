# needs: cores=2 seconds=10
"""An artist deletes a bad frame by SMB while a viewer has it open. The farm renders it again, and renames it into place. The viewer's workstation opens the new one too.
When it closes the old one, the gateway deletes the new one.

Right: the new frame stays, since nobody has deleted it (P2).

Cause: the node lets Samba unlink whatever its process has a descriptor of."""
from smb_client import *


def main():
    start_samba(), make("/frame", b"bad take")
    viewer = Station(); shown = viewer.open("frame", READ)
    assert "NT_STATUS" not in smbclient("del frame")
    make("/draft", b"good take"), os.rename(M[1] + "/draft", M[1] + "/frame")
    assert viewer.read(viewer.open("frame", READ)) == b"good take"
    viewer.try_to_close(shown)
    print("the folder has:", left := os.listdir(M[1]))
    return "frame" not in left


del M[2:]
run_gateway(main)
