# needs: cores=2 seconds=50
"""A workstation writes through the SMB gateway, which is then fenced and rejoins. The workstation's flush is never answered.

Right: an error within 30 s, since the write was lost (P13, P48).

Cause: the manual had `vfs objects = streams_xattr`. With that module, Samba can drop a flush whose `fsync` has failed.

With CONTROL=1 nobody is fenced. STREAMS=1 puts the module back."""
from smb_client import *


def main():
    assert "streams_xattr" not in settings("samba")              # Samba's writes are committed, so no flush below fails any more
    start_samba(lambda text: text + "vfs objects = streams_xattr\n" if os.environ.get("STREAMS") else text)
    for turn in range(3):                                        # a commit may come between the write and the fencing
        name = f"scene-{turn}"; save(f"{M[0]}/{name}", b"old"), os.chmod(f"{M[0]}/{name}", 0o666)
        artist = Station(); scene = artist.open(name, READ | WRITE); assert artist.flush(scene) == 0
        artist.write(scene, b"new")
        if not os.environ.get("CONTROL"):
            gw("fence", "--config", DIR, "node-0").check_returncode(), until(lambda: len(logged("serving calls again", "node-0")) > turn)
        with open(f"{M[1]}/{name}", "rb") as file: seen = file.read()
        try:
            status = artist.flush(scene)
        except TimeoutError:
            print(f"the flush has had no answer for 35 s, and the farm reads {seen}")
            return True
        print(f"the flush gave {status:#x}, and the farm reads {seen}"); assert status or seen == b"new"
    return False


run_gateway(main)
