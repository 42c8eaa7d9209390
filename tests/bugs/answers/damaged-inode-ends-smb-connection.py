# needs: kind=waits cores=2 seconds=15
"""One frame's inode is damaged. A workstation that opens it by SMB, or lists its folder, loses its connection, and with that every file that it has open in the share.
Right: that call fails, and the other files stay open, as on the farm (P54).

Cause: `end_if_misled_by` in crates/mount/src/callers/file_servers.rs cannot tell a lookup for a listing from one for an open."""
from smb_client import *
from tools import flip, leave_only_the_store


def main():
    save(M[0] + "/frame", b"frame"), save(M[0] + "/scene", b"scene")
    address = os.stat(M[0] + "/frame").st_ino % 2**41 * 512
    leave_only_the_store(), flip(address + 100), start(), start_samba()
    desk = Station(); scene = desk.open("scene", READ); assert desk.read(scene) == b"scene"
    try: assert desk.ask(5, opening("frame", READ))[0] != 0
    except (OSError, struct.error): print("the connection has ended"); return True
    assert desk.read(scene) == b"scene"
    return False


del M[2:]
run_gateway(main)
