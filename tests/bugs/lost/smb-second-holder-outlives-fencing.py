# needs: cores=2 seconds=20
"""Two programs on one workstation have a shared lock by SMB, and the first closes its handle. The gateway is fenced, and the lock goes.

Right: the process that serves the second is killed, as any holder is (P47).

Cause: the lock went with the first handle, so the node knew of no holder."""
from smb_client import *


def main():
    start_samba(), make("/cache", b"x")
    desk = Station(); one, other = desk.open("cache", READ), desk.open("cache", READ)
    assert desk.lock(one, SHARED) == desk.lock(other, SHARED) == 0
    desk.close(one)
    if farm_may_lock("/cache"): return True
    gw("fence", "--config", DIR, "node-0").check_returncode(), until(lambda: logged("serving calls again", "node-0"))
    try: return desk.answers.read(1) != b""
    except TimeoutError: return True


del M[2:]
run_gateway(main)
