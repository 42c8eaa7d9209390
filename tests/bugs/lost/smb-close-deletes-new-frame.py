# needs: cores=2 seconds=10
"""An artist deletes a bad frame by SMB while a viewer has it open. The farm renders it again, syncs it and renames it into place.
When the viewer closes the old one, the gateway deletes the new one.

Right: the new frame stays, since nobody has deleted it (P2, P163).

Cause: Samba puts a deletion off until the last close, and then unlinks the name, whatever it stands for by then.

With CONTROL=1 the viewer closes before the farm publishes."""
from smb_client import *


def main():
    start_samba(), save(M[1] + "/frame", b"bad take"), os.chmod(M[1] + "/frame", 0o666)
    viewer = Station(); shown = viewer.open("frame", READ)
    assert "NT_STATUS" not in smbclient("del frame")
    if os.environ.get("CONTROL"): viewer.close(shown)
    save(M[1] + "/draft", b"good take"), os.rename(M[1] + "/draft", M[1] + "/frame"), os.fsync(os.open(M[1], os.O_RDONLY))
    with open(M[2] + "/frame", "rb") as file: assert file.read() == b"good take"
    print("a workstation reads:", smbclient("get frame -"))
    if not os.environ.get("CONTROL"): assert viewer.try_to_close(shown) in (0, 0xc0000034)   # OBJECT_NAME_NOT_FOUND
    print("the folder has:", left := os.listdir(M[2]))
    return "frame" not in left


run_gateway(main)
