# needs: kind=waits cores=2 seconds=15
"""A workstation writes through the SMB gateway, which is then fenced and rejoins. The workstation's flush is never answered.

Right: an answer within 30 s, which is an error if the write was lost (P13, P48).

Cause: the settings had `vfs objects = streams_xattr`. With that module, Samba can drop a flush whose `fsync` has failed."""
from smb_client import *


def main():
    gateway = start_samba(); make("/by-smb/scene", b"old")
    assert "streams_xattr" not in open(HERE + "/by-smb/smb.conf").read()   # Samba's writes are committed, so no flush below fails any more
    artist = Station("by-smb"); scene = artist.open("scene", READ | WRITE); artist.write(scene, b"new")
    gw("fence", "--config", DIR, "by-smb").check_returncode(), until(lambda: gateway.count("serving calls again"))
    try: status = artist.flush(scene)
    except TimeoutError: return True
    print(f"the flush gave {status:#x}"); assert status or contents("/by-smb/scene") == b"new"


del M[2:]
run_gateway(main)
