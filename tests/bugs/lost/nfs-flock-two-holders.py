# needs: cores=2 seconds=10
"""A workstation and the farm take turns with `flock`. The script sends what Linux's NFS client does for that: a lock on the whole range.

Right: each keeps the other out for just as long as it holds its lock, through an upgrade that fails, a downgrade, an unlock and the server's death (P30).

Cause: the server takes a record lock, and the two kinds did not exclude each other."""
from nfs_client import *
READING, WRITING, ALL, DENIED = 1, 2, bytes(8) + b"\xff" * 8, 10010


def farm_gets(): return [farm_may_lock("/guard", mode, fcntl.flock) for mode in (fcntl.LOCK_SH, fcntl.LOCK_EX)]


def main():
    make("/guard", b""); server, desk = start_ganesha(), Desk(1)
    opened = desk.call(*FARM, xdr(18, 0, 3, 0, desk.client, "opener", 0, 0, "guard"))[:16]
    held = desk.on("guard", xdr(12, READING, 0, ALL, 1, 0, opened, 0, desk.client, "locker"))
    def lock(mode):
        try: return desk.on("guard", xdr(12, mode, 0, ALL, 0, 0, held[4:], 0))
        except Refused as refusal: assert refusal.args[0] == DENIED, refusal
    print("beside a shared lock the farm gets", seen := farm_gets())
    if seen != [True, False]: return True
    with open(M[1] + "/guard") as guard:
        fcntl.flock(guard, fcntl.LOCK_SH); assert not lock(WRITING); fcntl.flock(guard, fcntl.LOCK_UN)
    assert farm_gets() == [True, False]
    assert lock(WRITING) and farm_gets() == [False, False]
    assert lock(READING); until(lambda: farm_gets() == [True, False])
    desk.on("guard", xdr(14, READING, 0, 0, held[4:], ALL)); assert farm_gets() == [True, True]
    with open(M[1] + "/guard", "r+b") as guard:
        fcntl.lockf(guard, fcntl.LOCK_EX); assert not lock(WRITING) and farm_gets() == [True, True]
    assert lock(WRITING) and farm_gets() == [False, False]
    server.kill(), server.wait(); assert farm_gets() == [True, True]


del M[2:]
run_gateway(main)
