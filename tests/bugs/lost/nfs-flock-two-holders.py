# needs: kind=waits cores=2 seconds=10
"""A workstation and the farm take turns with `flock` on a published file. The script sends what Linux's NFS client does for that: a lock on the whole range.

Right: the workstation's exclusive lock and the farm's shared one keep each other out for just as long as they are held, through an upgrade that fails, a downgrade, an unlock and the server's death (P30).

Cause: the server takes a record lock, and the two kinds did not exclude each other."""
from nfs_client import *


def farm_gets_it(): return farm_may_share("/by-nfs/guard", fcntl.flock)


def main():
    gateway = start_ganesha(); make("/by-nfs/guard", b""); desk = Desk(1, "by-nfs")
    held = desk.lock("guard", desk.open("guard"), READING)
    def lock(mode): return status_of(desk.on, "guard", xdr(12, mode, 0, ALL, 0, 0, held[4:], 0))
    with open(M[1] + "/by-nfs/guard") as guard:
        fcntl.flock(guard, fcntl.LOCK_SH | fcntl.LOCK_NB)
        print("beside the farm's lock, an upgrade gives", status := lock(WRITING))
        if status == 0: return True
        assert status == DENIED
        fcntl.flock(guard, fcntl.LOCK_UN); assert lock(WRITING) == 0 and not farm_gets_it()
    assert lock(READING) == 0; until(farm_gets_it)
    with open(M[1] + "/by-nfs/guard") as guard: fcntl.flock(guard, fcntl.LOCK_SH)
    assert lock(WRITING) == 0 and not farm_gets_it()
    desk.on("guard", xdr(14, READING, 0, 0, held[4:], ALL)); assert farm_gets_it()
    assert lock(WRITING) == 0 and not farm_gets_it()
    os.kill(gateway.server, signal.SIGKILL); assert gateway.process.wait(60) == 1 and farm_gets_it()


del M[2:]
run_gateway(main)
