# needs: kind=waits cores=2 seconds=20
"""A workstation holds an exclusive lock on a published file by NFS 4, and has written half of a change. A job on the farm waits for a shared lock. The gateway is stopped and started, as by `systemctl restart`.
The job is granted its lock at once, and reads the half-made change. The workstation then takes its lock back in the grace period, finishes, and is told of nothing. So both have held the lock together.
Linux 6.12's own client, by 4.1, gives the same result. If the job still has its lock when that client reclaims, the client loses its own, and its writes give `EIO`.
By reading, a crash or a fencing of the gateway does the same.

Right: the job waits until the workstation has unlocked. Clients "keep their locks" through a restart, and such a lock excludes the farm's (P315, P397).

It takes a restart, or one fault.

Cause: the server's record locks end with its process, which `Children::stop` in crates/cli/src/gateway/children.rs kills. Only Ganesha knows of the grace period. `crosses_sides` in crates/mount/src/session/sides.rs
still lets the farm take shared locks. The fix of "nfs-lock-returns-after-another-holder" kept out only the farm's writers.

With CONTROL=1 the gateway is not restarted."""
from nfs_client import *


class Holder(Desk):
    """A client of version 4.0 that takes its lock back after a restart, as Linux's does."""
    def __init__(self): self.file = None

    def lock(self):
        Desk.__init__(self, 0, "by-nfs"); again = self.file is not None
        client = self.call(xdr(35, b"one boot", "desk", 0, "tcp", "127.0.0.1.0.0", 0)); self.call(xdr(36, client))        # SETCLIENTID, and its confirmation
        if not again: self.file = xdr(22, self.on("cache", xdr(10)))                                                       # PUTFH of what GETFH gives
        opened = self.call(*[self.file] if again else self.folder, xdr(18, 0, 3, 0, client[:8], "opener", 0, xdr(1, 0) if again else xdr(0, "cache")))
        if confirms := opened[39] >> 1 & 1: opened = self.call(self.file, xdr(20, opened[:16], 1))                         # OPEN_CONFIRM
        self.state = self.call(self.file, xdr(12, WRITING, int(again), ALL, 1, 1 + confirms, opened[:16], 0, client[:8], "locker"))

    def put(self, text, at): self.call(self.file, xdr(38, self.state, 0, at, 2, text))
    def unlock(self): self.call(self.file, xdr(14, WRITING, 1, self.state, ALL))


def job():
    with open(M[1] + "/by-nfs/cache", "rb") as file: fcntl.flock(file, fcntl.LOCK_SH), write(HERE + "/seen", file.read())


def outwait_job():
    with contextlib.suppress(TimeoutError): until(lambda: os.path.exists(HERE + "/seen"), 20)


def main():
    gateway = start_ganesha(); make("/by-nfs/cache", b"old old")
    desk = Holder(); desk.lock(), desk.put("new", 0)
    reader = fork(job); time.sleep(1); assert not os.path.exists(HERE + "/seen")
    if not CONTROL: gateway.stop(), start_ganesha(), outwait_job(), desk.lock()
    desk.put("new", 4), desk.unlock(); assert wait(reader) == 0 and contents("/by-nfs/cache") == b"new new"
    print("under its lock the job read", seen := open(HERE + "/seen", "rb").read())
    return seen == b"new old"


del M[2:]
run_gateway(main)
