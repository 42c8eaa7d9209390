# needs: cores=2 seconds=10
"""Something fills the gateway's /run, so its node can list no more locks. A workstation locks a byte past 2 GiB by SMB, and is told that it has it. The farm is granted it too.

Right: one of them is refused (P30).

Cause: the node gave `ENOLCK`, which Samba takes for a limit on offsets, and ignores."""
from smb_client import *
import resource


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
    start_samba(), make("/by-smb/table", b""), make("/by-smb/many", b"")
    desk = Station("by-smb"); file = desk.open("table", READ | WRITE)
    with open("/run/glockworks/filler", "wb", 0) as filler:
        while attempt(filler.write, bytes(1 << 20)) != "ENOSPC": pass
    assert any(attempt(fcntl.flock, os.open(to_write("/by-smb/many"), os.O_RDONLY), fcntl.LOCK_SH) == "EIO" for _ in range(5000))
    print("the workstation is told", hex(status := desk.lock(file, EXCLUSIVE, at=1 << 32)))
    os.unlink("/run/glockworks/filler"), until(lambda: farm_may_share("/by-smb/table"))
    return status == 0


del M[2:]
run_gateway(main, room_for_lists="64M")
