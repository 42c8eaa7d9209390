# needs: cores=2 seconds=20
"""Two programs on one workstation have a file open by SMB. The second has a lock on which the farm's readers wait, and the first closes its handle. The gateway is fenced, and the lock goes.

Right: the process that serves the second is killed, as any holder is (P47).

Cause: the lock went with the first handle, so the node knew of no holder."""
from smb_client import *


def main():
    start_samba(), make("/by-smb/cache", b"x")
    desk = Station("by-smb"); one, other = desk.open("cache", READ), desk.open("cache", READ | WRITE)
    assert desk.lock(other, EXCLUSIVE) == 0
    desk.close(one)
    if farm_may_share("/by-smb/cache"): return True
    gw("fence", "--config", DIR, "by-smb").check_returncode(), until(lambda: logged("serving calls again", "by-smb"))
    try: return desk.answers.read(1) != b""
    except TimeoutError: return True


del M[2:]
run_gateway(main)
