# needs: cores=2 seconds=15
"""A job on a workstation locks a guard file by NFS, and reads a counter. Ganesha is killed, as a fencing of the gateway kills it, and is started again.
A job on the farm gets the lock, adds one, syncs and unlocks. The workstation's job goes on, and writes its own sum. Linux's client fails only its reads and writes of the guard, and it makes none.

Right: whoever has lost a lock is killed or gets an error before it changes anything (P30, P47).

Cause: the lock ends with Ganesha, and the node can kill only its own programs.

With CONTROL=1 Ganesha stays."""
from nfs_client import *


def main():
    make("/guard", b""), make("/count", b"0")
    server, desk = start_ganesha(), Desk(1)
    opened = desk.call(*FARM, xdr(18, 0, 3, 0, desk.client, "opener", 0, 0, "guard"))[:16]
    held = desk.on("guard", xdr(12, 2, 0, bytes(8), b"\xff" * 8, 1, 0, opened, 0, desk.client, "locker"))
    count = int(desk.read("count")); assert not farm_may_lock("/guard")
    if not CONTROL: server.kill(), server.wait(), os.unlink(HERE + "/ganesha.log"), start_ganesha(), add_one("/count", "/guard"); desk = Desk(1)
    desk.write("count", str(count + 1))
    if CONTROL: desk.on("guard", xdr(14, 2, 0, held, bytes(8), b"\xff" * 8)), add_one("/count", "/guard")
    print("after two additions the counter is", total := int(contents("/count")))
    return total == 1


del M[2:]
run_gateway(main)
